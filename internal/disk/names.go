package disk

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
)

// nameTable is the directory's entries in memory, because a lookup waits for any creation or removal that
// a stalled disk has blocked. It omits files that are created later by other means. It is safe for concurrent use.
type nameTable struct {
	mutex        sync.Mutex
	isRegular    map[string]bool
	removalsDone chan struct{} // closed once every removal so far has finished
	removalError error         // the first one
}

func (t *nameTable) loadNames(path string) error {
	entries, err := os.ReadDir(path)
	t.isRegular, t.removalsDone = map[string]bool{}, make(chan struct{})
	close(t.removalsDone)
	for _, entry := range entries {
		t.isRegular[entry.Name()] = entry.Type().IsRegular()
	}
	return err
}

func (t *nameTable) listRegularFiles() (names []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, isRegular := range t.isRegular {
		if isRegular {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (t *nameTable) hasName(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, exists := t.isRegular[name]
	return exists
}

func (t *nameTable) addName(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRegular[name] = true
}

// removeName calls unlink in the background, after all earlier removals. It returns the first error of those.
func (t *nameTable) removeName(name string, unlink func() error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.isRegular, name)
	previous, done := t.removalsDone, make(chan struct{})
	t.removalsDone = done
	go func() {
		defer close(done)
		<-previous
		if err := unlink(); !errors.Is(err, fs.ErrNotExist) {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.removalError = cmp.Or(t.removalError, err)
		}
	}()
	return t.removalError
}

// awaitRemovals blocks until every removal so far has finished, and returns the first error of any.
func (t *nameTable) awaitRemovals() error {
	t.mutex.Lock()
	done := t.removalsDone
	t.mutex.Unlock()
	<-done
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.removalError
}
