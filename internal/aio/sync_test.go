package aio

import (
	"errors"
	"os"
	"sync"
	"testing"
)

func TestConcurrentSyncsOfFilesAndTheirDirectory(t *testing.T) {
	directory, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	var writers sync.WaitGroup
	for range 40 {
		writers.Go(func() {
			file, createErr := os.CreateTemp(directory.Name(), "")
			_, writeErr := file.WriteString("content")
			if err := errors.Join(createErr, writeErr, SyncData(file), SyncFile(file), SyncFile(directory), file.Close()); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
}

func TestSyncReportsTheErrorsOfFileSync(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if SyncFile(writer) == nil {
		t.Error("SyncFile of a pipe succeeded, expected an error")
	}
	writer.Close()
	if err := SyncFile(writer); !errors.Is(err, os.ErrClosed) {
		t.Errorf("SyncFile of a closed file returned %v, expected os.ErrClosed", err)
	}
}
