package cache

import "testing"

func TestRelaysOfOneCacheShareUploadSlots(t *testing.T) {
	first := Cache{Directory: t.TempDir()}
	second := first
	release := first.ReserveUplink(2)
	defer second.ReserveUplink(2)()
	if second.ReserveUplink(2) != nil {
		t.Error("a third upload got one of two slots")
	}
	release()
	if release = second.ReserveUplink(2); release == nil {
		t.Fatal("a released slot was not reused")
	}
	release()
}
