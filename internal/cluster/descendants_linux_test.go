package cluster

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// relayScript has a child that resembles an epoch worker: it leaves the process group, and writes after its input has ended.
const relayScript = `cd "$0"; mkfifo input
setsid sh -c ': >started; cat; sleep 0.2; : >written' <input &
exec sleep 600 9>input`

func TestNoChildOfARelayOutlivesItsCluster(t *testing.T) {
	for name, endCluster := range map[string]func(*testing.T, *Cluster) error{
		"Stop": func(_ *testing.T, c *Cluster) error {
			c.Stop(syscall.SIGKILL)
			return nil
		},
		"StopDirectory": func(t *testing.T, c *Cluster) error {
			c.Release()
			_, err := StopDirectory(t.Context(), c.options.Directory)
			return err
		},
		"New": func(t *testing.T, c *Cluster) error {
			c.Release()
			_, err := createDemo(t, c.options)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			outputDirectory := t.TempDir()
			created, err := createDemo(t, Options{Directory: t.TempDir()})
			if err != nil {
				t.Fatal(err)
			}
			relay := created.Processes[0]
			relay.Command = []string{"sh", "-c", relayScript, outputDirectory}
			if err := relay.Start(); err != nil {
				t.Fatal(err)
			}
			hasFile := func(name string) bool {
				_, err := os.Stat(filepath.Join(outputDirectory, name))
				return err == nil
			}
			for deadline := time.Now().Add(time.Minute); !hasFile("started"); time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the relay's child has not started: %s", readTail(relay.LogFile))
				}
			}
			if err := endCluster(t, created); err != nil || !hasFile("written") {
				t.Errorf("%s returned %v, and the child had ended: %t; expected nil and true", name, err, hasFile("written"))
			}
		})
	}
}
