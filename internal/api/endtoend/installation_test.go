package endtoend

import (
	"os"
	"path/filepath"
	"testing"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// installCopy replaces a relay by a new one. It runs "init" and commands in another directory,
// and starts the relay from a copy of that.
func installCopy(c *clustertest.Cluster, index int, commands ...string) {
	process := c.Processes[index]
	c.RunCommand("init --dir new --network", process.KeysDirectory.Resolve(config.NetworkFile))
	for _, command := range commands {
		c.RunCommand(command + " --dir new")
	}
	c.KillRelay(index)
	source := filepath.Join(c.WorkingDirectory, "new")
	apitest.RequireNoError(c.T, os.Rename(process.KeysDirectory.Resolve(config.SettingsFile), filepath.Join(source, config.SettingsFile)))
	apitest.RequireNoError(c.T, os.RemoveAll(process.DataDirectory))
	apitest.RequireNoError(c.T, os.RemoveAll(string(process.KeysDirectory)))
	apitest.RequireNoError(c.T, os.CopyFS(string(process.KeysDirectory), os.DirFS(source)))
	apitest.RequireNoError(c.T, process.Start())
}

func TestCopyOfANewDirectoryStartsWithoutTheOperator(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	installCopy(c, 2)
	c.WaitForStatus(2, "The relay is ready.")
	c.ExpectFailure("409", "confirm-first-start --dir", string(c.Processes[2].KeysDirectory))
}

func TestCopyOfANewDirectoryWithAnAccountNeedsAConfirmation(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.UpdateSettings(2, func(settings *config.Settings) { settings.Limits = []byte(`{"replica": {"discovery_timeout": "1s"}}`) })
	installCopy(c, 2, "account create --force newcomer")
	c.WaitForStatus(2, "hypermesh confirm-first-start")
	c.RunCommand("confirm-first-start --dir", string(c.Processes[2].KeysDirectory))
	c.WaitForStatus(2, "The relay is ready.")
}

func TestMissingKeyOfAUsedDirectoryIsNotReplaced(t *testing.T) {
	c := clustertest.StartCluster(t, 2)
	c.KillRelay(1)
	directory := c.Processes[1].KeysDirectory
	for _, name := range []string{config.KeyFile, config.AccountsFile, replica.StampName, "replication.committed"} {
		apitest.RequireNoError(t, os.Remove(directory.Resolve(name)))
		c.ExpectFailure("restore the directory from a backup", "relay --dir", string(directory))
	}
}
