package storage

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
)

const segmentPattern = "log.*.segment"

// relayBackup is an earlier copy of a relay's two directories.
type relayBackup struct {
	t          *testing.T
	keys, data string            // the relay's own directories
	copies     map[string]string // by the original's path
	random     *rand.Rand
}

// diskDamage is something that happens to the directories of a relay while it is down.
type diskDamage struct {
	name    string
	applyTo func(*relayBackup)
}

var (
	dataDamages = []diskDamage{
		{"intact", func(*relayBackup) {}},
		{"empty", (*relayBackup).eraseData},
		{"older", func(b *relayBackup) { b.restoreDirectory(b.data) }},
		{"bit-flipped", (*relayBackup).flipBits},
		{"bit-flipped in the last write", (*relayBackup).flipLastBit},
		{"overwritten with older files", (*relayBackup).overwriteData},
	}
	olderKeysAndData = diskDamage{"older with older keys", func(b *relayBackup) {
		b.restoreDirectory(b.keys)
		b.restoreDirectory(b.data)
	}}
	olderKeysWithoutData = diskDamage{"empty with older keys", func(b *relayBackup) {
		b.restoreDirectory(b.keys)
		b.eraseData()
	}}
)

// takeBackup copies a running relay whose keys directory no longer changes, so that nothing in
// that directory shows that the copy is old.
func takeBackup(m *faulttest.Mesh, relay int) *relayBackup {
	process := m.Cluster.Processes[relay]
	backup := &relayBackup{m.T, string(process.KeysDirectory), process.DataDirectory, map[string]string{}, rand.New(rand.NewPCG(1, 1))}
	m.WaitForStatus([]int{relay}, "replicated", hasCurrentReplicas)
	m.WaitForTraffic()
	for _, directory := range []string{backup.keys, backup.data} {
		m.WaitUntil(func() error { // a file can disappear during the copy
			backup.copies[directory] = m.T.TempDir()
			return os.CopyFS(backup.copies[directory], os.DirFS(directory))
		})
	}
	if paths, _ := filepath.Glob(filepath.Join(backup.data, segmentPattern)); len(paths) == 0 {
		m.T.Fatalf("no file in %s matches %s, so the log cannot be damaged", backup.data, segmentPattern)
	}
	return backup
}

func (b *relayBackup) eraseData() {
	faulttest.RequireNoError(b.t, os.RemoveAll(b.data))
	faulttest.RequireNoError(b.t, os.Mkdir(b.data, 0o700))
}

func (b *relayBackup) restoreDirectory(directory string) {
	faulttest.RequireNoError(b.t, os.RemoveAll(directory))
	faulttest.RequireNoError(b.t, os.CopyFS(directory, os.DirFS(b.copies[directory])))
}

// flipBits flips one bit in the written part of each of the relay's log segments, and in about
// half of the other files in its data directory.
func (b *relayBackup) flipBits() {
	err := filepath.WalkDir(b.data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		writtenSize := len(bytes.TrimRight(content, "\x00"))
		isSegment, _ := filepath.Match(segmentPattern, entry.Name())
		if writtenSize == 0 || !isSegment && b.random.IntN(2) == 0 {
			return err
		}
		content[b.random.IntN(writtenSize)] ^= 1 << b.random.IntN(8)
		return os.WriteFile(path, content, 0o600)
	})
	faulttest.RequireNoError(b.t, err)
}

// flipLastBit makes the log look as if a crash had interrupted its last write.
func (b *relayBackup) flipLastBit() {
	paths, _ := filepath.Glob(filepath.Join(b.data, segmentPattern))
	for _, path := range slices.Backward(paths) {
		content, err := os.ReadFile(path)
		faulttest.RequireNoError(b.t, err)
		if writtenSize := len(bytes.TrimRight(content, "\x00")); writtenSize > 0 {
			content[writtenSize-1] ^= 1
			faulttest.RequireNoError(b.t, os.WriteFile(path, content, 0o600))
			return
		}
	}
}

// overwriteData copies the backup over the existing files, which keep their inodes, as cp does.
func (b *relayBackup) overwriteData() {
	entries, err := os.ReadDir(b.copies[b.data])
	faulttest.RequireNoError(b.t, err)
	for _, entry := range slices.DeleteFunc(entries, fs.DirEntry.IsDir) {
		content, err := os.ReadFile(filepath.Join(b.copies[b.data], entry.Name()))
		faulttest.RequireNoError(b.t, err)
		faulttest.RequireNoError(b.t, os.WriteFile(filepath.Join(b.data, entry.Name()), content, 0o600))
	}
}
