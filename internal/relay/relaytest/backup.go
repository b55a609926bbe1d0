package relaytest

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
)

// Backup is the contents of a Disk at one moment. Its relay must not be running during a restore.
type Backup struct {
	disk    *Disk
	entries map[string]backupEntry // by path
}

type backupEntry struct {
	mode       fs.FileMode
	modifiedAt time.Time
	data       []byte
	info       disk.Info
}

// BackUp copies the directory. The relay may be running.
func (d *Disk) BackUp() Backup {
	synctest.Wait()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	backup := Backup{d, map[string]backupEntry{}}
	d.walkEntries(func(path string, status fs.FileInfo) {
		entry := backupEntry{mode: status.Mode(), modifiedAt: status.ModTime()}
		if !status.IsDir() {
			file := Must(os.Open(path))
			defer file.Close()
			entry.data, entry.info = make([]byte, status.Size()), Must(d.readInfo(file))
			Must(io.ReadFull(file, entry.data))
		}
		backup.entries[path] = entry
	})
	return backup
}

func (d *Disk) walkEntries(visit func(path string, status fs.FileInfo)) {
	err := filepath.Walk(d.Path, func(path string, status fs.FileInfo, err error) error {
		if err == nil {
			visit(path, status)
		}
		return err
	})
	if !errors.Is(err, fs.ErrNotExist) {
		Check(err)
	}
}

// Restore replaces the directory as tar or cp would. The relay can tell that the files are copies.
func (b Backup) Restore() {
	b.disk.Wipe()
	b.RestoreInPlace()
}

// RestoreImage replaces the directory as a snapshot of the device would. Nothing in it shows the restore.
func (b Backup) RestoreImage() {
	b.Restore()
	b.disk.mutex.Lock()
	defer b.disk.mutex.Unlock()
	for path, entry := range b.entries {
		if !entry.mode.IsDir() {
			file := Must(os.Open(path))
			info := Must(disk.ReadInfo(file))
			b.disk.aliases[aliasKey{id: info.CreationID}] = entry.info.CreationID
			b.disk.aliases[aliasKey{id: info.ChangeID, isChangeID: true}] = entry.info.ChangeID
			file.Close()
		}
	}
}

// RestoreInPlace overwrites the files that have changed and removes the new ones, as "rsync --inplace --delete" would.
func (b Backup) RestoreInPlace() {
	var addedPaths []string
	b.disk.walkEntries(func(path string, _ fs.FileInfo) {
		if _, isInBackup := b.entries[path]; !isInBackup {
			addedPaths = append(addedPaths, path)
		}
	})
	for _, path := range addedPaths {
		Check(os.RemoveAll(path))
	}
	for path, entry := range b.entries {
		if entry.mode.IsDir() {
			Check(os.MkdirAll(path, 0o700))
		} else if current, err := os.ReadFile(path); err != nil || !bytes.Equal(current, entry.data) {
			Check(os.MkdirAll(filepath.Dir(path), 0o700))
			Check(os.WriteFile(path, entry.data, entry.mode))
			Check(os.Chtimes(path, time.Time{}, entry.modifiedAt))
		}
	}
}
