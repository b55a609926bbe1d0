package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/config"
)

// The subdirectories of a cluster directory. The launcher touches nothing else but DescriptorFile.
const (
	launcherDirectory = "launcher" // its lock, and the relays' executable
	scratchDirectory  = "scratch"  // the publisher's state, and what a benchmark prepares
	keysDirectory     = "keys"
	dataDirectory     = "data"
	logsDirectory     = "logs"
	cacheDirectory    = "cache" // snapshots and address tables, shared by the relays

	privateCacheDirectory = cacheDirectory + "/private" // see Options.PrivateCache
)

// clusterEntries are the entries that a new cluster replaces.
var clusterEntries = []string{DescriptorFile, scratchDirectory, keysDirectory, dataDirectory, cacheDirectory, logsDirectory}

// lockDirectory takes directory for one launcher. It refuses a directory in which relays are
// running, or in which the launcher would overwrite files that it did not write.
func lockDirectory(directory string) (io.Closer, error) {
	state := config.Directory(filepath.Join(directory, launcherDirectory))
	if _, err := os.Stat(state.Resolve(config.LockFile)); err != nil {
		for _, name := range append([]string{launcherDirectory}, clusterEntries...) {
			if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
				return nil, fmt.Errorf("%s is not a cluster directory and already has an entry %q; choose another with --dir", directory, name)
			}
		}
	}
	if err := os.MkdirAll(string(state), 0o700); err != nil {
		return nil, err
	}
	lock, err := state.Lock()
	if err == nil && hasRunningRelays(directory) {
		lock.Close()
		err = config.ErrLocked
	}
	if errors.Is(err, config.ErrLocked) {
		return nil, fmt.Errorf("a cluster is already running in %s; stop it with \"hypermesh cluster down\", or choose another --dir", directory)
	}
	return lock, err
}

// hasRunningRelays allows a second for the relays of a launcher that was just killed to die too.
func hasRunningRelays(directory string) bool {
	for range 10 {
		if len(findRunningRelays(directory)) == 0 {
			return false
		}
		time.Sleep(100 * time.Millisecond)
	}
	return true
}

// findRunningRelays returns the keys directories that a process holds, whoever started it.
func findRunningRelays(directory string) map[config.Directory]int {
	running := map[config.Directory]int{}
	entries, _ := os.ReadDir(filepath.Join(directory, keysDirectory)) // without the directory there are none
	for _, entry := range entries {
		keys := config.Directory(filepath.Join(directory, keysDirectory, entry.Name()))
		if pid := keys.FindLockHolder(); pid != 0 {
			running[keys] = pid
		}
	}
	return running
}

func removeEntries(directory string, names ...string) error {
	var problems []error
	for _, name := range names {
		problems = append(problems, os.RemoveAll(filepath.Join(directory, name)))
	}
	return errors.Join(problems...)
}

// RemoveAllButLogs deletes the files of a stopped cluster, except for the relays' logs.
func RemoveAllButLogs(directory string) error {
	return removeEntries(directory, DescriptorFile, launcherDirectory, scratchDirectory, keysDirectory, dataDirectory, cacheDirectory)
}

// installExecutable links or copies the relays' program into directory, so that a relay can be
// restarted after "go run" has deleted the original or a build has replaced it.
func installExecutable(source, directory string) (path string, err error) {
	if source == "" {
		source, err = os.Executable()
	}
	if err == nil {
		source, err = filepath.EvalSymlinks(source)
	}
	if err != nil {
		return "", err
	}
	path = filepath.Join(directory, filepath.Base(source))
	if isSameFile(path, source) {
		return path, nil
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if os.Link(source, path) == nil {
		return path, nil
	}
	original, err := os.Open(source)
	if err != nil {
		return "", err
	}
	defer original.Close()
	return path, atomicfile.Write(path, 0o700, func(file *os.File) error {
		_, err := io.Copy(file, original)
		return err
	})
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
