package endtoend

import (
	"os"
	"path/filepath"
	"testing"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// installCopy replaces a relay by a new one. It runs "init" and commands in another directory,
// and starts the relay from a copy of that.
func (c *testCluster) installCopy(index int, commands ...string) {
	process := c.Processes[index]
	c.runCommand("init --dir new --network", process.KeysDirectory.Resolve(config.NetworkFile))
	for _, command := range commands {
		c.runCommand(command + " --dir new")
	}
	c.killRelay(index)
	source := filepath.Join(c.workingDirectory, "new")
	apitest.RequireNoError(c.t, os.Rename(process.KeysDirectory.Resolve(config.SettingsFile), filepath.Join(source, config.SettingsFile)))
	apitest.RequireNoError(c.t, os.RemoveAll(process.DataDirectory))
	apitest.RequireNoError(c.t, os.RemoveAll(string(process.KeysDirectory)))
	apitest.RequireNoError(c.t, os.CopyFS(string(process.KeysDirectory), os.DirFS(source)))
	apitest.RequireNoError(c.t, process.Start())
}

func TestCopyOfANewDirectoryStartsWithoutTheOperator(t *testing.T) {
	c := startCluster(t, 3)
	c.installCopy(2)
	c.waitForStatus(2, "The relay is ready.")
	c.expectFailure("409", "confirm-first-start --dir", string(c.Processes[2].KeysDirectory))
}

func TestCopyOfANewDirectoryWithAnAccountNeedsAConfirmation(t *testing.T) {
	c := startCluster(t, 3)
	c.updateSettings(2, func(settings *config.Settings) { settings.Limits = []byte(`{"replica": {"discovery_timeout": "1s"}}`) })
	c.installCopy(2, "account create --force newcomer")
	c.waitForStatus(2, "hypermesh confirm-first-start")
	c.runCommand("confirm-first-start --dir", string(c.Processes[2].KeysDirectory))
	c.waitForStatus(2, "The relay is ready.")
}

func TestMissingKeyOfAUsedDirectoryIsNotReplaced(t *testing.T) {
	c := startCluster(t, 2)
	c.killRelay(1)
	directory := c.Processes[1].KeysDirectory
	for _, name := range []string{config.KeyFile, config.AccountsFile, replica.StampName, "replication.committed"} {
		apitest.RequireNoError(t, os.Remove(directory.Resolve(name)))
		c.expectFailure("restore the directory from a backup", "relay --dir", string(directory))
	}
}
