package hostmemory

import (
	"testing"
	"testing/fstest"
)

func TestHighLimitIsTheLeastOfAllAncestors(t *testing.T) {
	for memberships, expected := range map[string]uint64{"0::/slice/relay\n": 2000, "1:cpu:/other\n0::/\n": 3000, "1:memory:/slice\n": 0} {
		actual, err := findHighLimit(fstest.MapFS{
			"proc/self/cgroup": {Data: []byte(memberships)}, "sys/fs/cgroup/memory.high": {Data: []byte("3000\n")},
			"sys/fs/cgroup/slice/memory.high": {Data: []byte("2000\n")}, "sys/fs/cgroup/slice/relay/memory.high": {Data: []byte("max\n")},
		})
		if actual != expected || err != nil {
			t.Errorf("the limit for %q is %d with error %v, expected %d", memberships, actual, err, expected)
		}
	}
}
