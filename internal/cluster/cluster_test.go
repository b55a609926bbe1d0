package cluster

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// createDemo prepares a cluster without starting it.
func createDemo(t *testing.T, options Options) (*Cluster, error) {
	t.Helper()
	snapshot, placement, err := BuildDemo(6)
	if err != nil {
		t.Fatal(err)
	}
	created, err := New(t.Context(), options, snapshot, placement)
	if err == nil {
		t.Cleanup(created.Release)
	}
	return created, err
}

func TestRelayIsToldOnlyBootstrapEndpoints(t *testing.T) {
	created, err := createDemo(t, Options{Directory: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	last := created.Processes[5]
	paths, _ := filepath.Glob(last.KeysDirectory.Resolve("*"))
	var contents strings.Builder
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		contents.Write(content)
	}
	for index, relay := range created.Processes {
		if isNamed, expected := strings.Contains(contents.String(), relay.Endpoint), index < bootstrapCount || relay == last; isNamed != expected {
			t.Errorf("the keys directory of relay 5 names relay %d: %t, expected %t", index, isNamed, expected)
		}
	}
	if strings.Contains(contents.String(), "alice") || !strings.Contains(contents.String(), "frank") {
		t.Error("the keys directory of relay 5 does not list exactly its own accounts")
	}
}

func TestShardsDeriveOneNetwork(t *testing.T) {
	var manifests []string
	for index := range 2 {
		shard := workload.Shard{Index: index, Count: 2}
		created, err := createDemo(t, Options{Directory: t.TempDir(), Shard: shard, BasePort: 9000, Bootstrap: []string{"127.0.0.1:9000"}})
		if err != nil {
			t.Fatal(err)
		}
		if relay := created.Processes[1]; len(created.Processes) != 3 || relay.Index != 2+index || relay.Endpoint != "127.0.0.1:9002" {
			t.Errorf("the second relay of shard %d is %d at %s", index, relay.Index, relay.Endpoint)
		}
		manifest, _ := os.ReadFile(created.getManifestPath(1))
		manifests = append(manifests, string(manifest))
	}
	if manifests[0] == "" || manifests[0] != manifests[1] {
		t.Errorf("the first manifests differ: %q", manifests)
	}
}

func TestShardsOfABlockAgreeOnAGroup(t *testing.T) {
	hosts := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}
	var groups []*Process
	var singleIndexes []int
	for index := range hosts {
		created, err := createDemo(t, Options{
			Directory: t.TempDir(), Shard: workload.Shard{Index: index, Count: 3, Width: 3}, GroupCount: 2,
			Hosts: hosts, BasePort: 9000, Bootstrap: []string{"127.0.0.1:9000"},
		})
		if err != nil {
			t.Fatal(err)
		}
		groups = append(groups, created.Processes[1])
		for _, single := range created.Processes[2:] {
			singleIndexes = append(singleIndexes, single.Index)
		}
	}
	if expected := []int{3, 4, 2, 5}; !slices.Equal(singleIndexes, expected) {
		t.Errorf("the single relays are %v, expected %v", singleIndexes, expected)
	}
	for index, machine := range groups {
		next := groups[(index+1)%len(groups)]
		if machine.Name != []string{"c", "a", "b"}[index] || !strings.Contains(machine.APIURL, hosts[index]) || !slices.Contains(machine.RemoteURLs, next.APIURL) {
			t.Errorf("shard %d has machine %s at %s beside %v, and the next shard has %s", index, machine.Name, machine.APIURL, machine.RemoteURLs, next.APIURL)
		}
		if machine.AdminToken != next.AdminToken || !maps.Equal(machine.Accounts, next.Accounts) {
			t.Errorf("shard %d and the next have different tokens", index)
		}
	}
}

func TestNewRefusesBadInputAndKeepsFiles(t *testing.T) {
	foreign, busy, stopped := t.TempDir(), t.TempDir(), t.TempDir()
	_ = os.WriteFile(filepath.Join(foreign, dataDirectory), []byte("not the launcher's"), 0o600)
	_, _ = createDemo(t, Options{Directory: busy})
	if earlier, err := createDemo(t, Options{Directory: stopped}); err == nil {
		earlier.Release()
	}
	for expected, options := range map[string]Options{
		"is not a cluster directory": {Directory: foreign},
		"already running":            {Directory: busy},
		"is not SECTION.NAME=VALUE":  {Directory: stopped, Limits: []string{"follow_entries=1"}},
		"unknown field":              {Directory: stopped, Limits: []string{"overlay.follow_entry=1"}},
		"a port from 1 to 65535":     {Directory: stopped, BasePort: 65530},
		"needs --base-port":          {Directory: stopped, Shard: workload.Shard{Count: 2}},
		"--host lists 2 machines":    {Directory: stopped, Hosts: []string{"a", "b"}},
	} {
		if _, err := createDemo(t, options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
	for _, path := range []string{filepath.Join(foreign, dataDirectory), filepath.Join(busy, DescriptorFile), filepath.Join(stopped, DescriptorFile)} {
		if _, err := os.Stat(path); err != nil {
			t.Error(err)
		}
	}
}

func TestAccountWithItsOwnKeyIsNotHosted(t *testing.T) {
	builder := graph.Builder{TestKeys: true}
	builder.AddFollow(builder.AddAccount(graph.Account{Handle: "test"}),
		builder.AddAccount(graph.Account{Handle: "enrolled", PublicKey: identity.GeneratePrivateKey().Public()}))
	snapshot, err := builder.Build()
	if err != nil {
		t.Fatal(err)
	}
	placement := PlaceEvenly(snapshot, 2)
	if !slices.Equal(placement.Handles, []string{"test"}) {
		t.Errorf("PlaceEvenly hosts %v", placement.Handles)
	}
	placement.HostAccount("enrolled", 1)
	if _, err := New(t.Context(), Options{Directory: t.TempDir()}, snapshot, placement); err == nil || !strings.Contains(err.Error(), `"enrolled"`) {
		t.Errorf("New = %v, expected an error that names the account", err)
	}
}

func TestReservationsDoNotOverlap(t *testing.T) {
	var all []int
	for range 4 {
		var reservation PortReservation
		defer reservation.Release()
		ports, err := reservation.Reserve(1000)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, ports...)
	}
	if slices.Sort(all); len(slices.Compact(all)) != 4000 || all[0] < firstPort || all[3999] > lastPort {
		t.Error("the reserved ports overlap or are out of range")
	}
}

func TestWatchdogKillsPausedProcess(t *testing.T) {
	guard, err := startWatchdog()
	if err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), "sleep", "600")
	child.SysProcAttr = guard.getRelayAttributes()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	_ = child.Process.Signal(syscall.SIGSTOP)
	guard.killGroup() // closes the pipe, as the launcher's death would
	if _ = child.Wait(); child.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
		t.Errorf("the child ended with %v", child.ProcessState)
	}
}
