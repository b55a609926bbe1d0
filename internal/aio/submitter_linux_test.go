package aio

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSubmitterReportsARefusalAndGoesOn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	context, err := NewContext(1)
	if err != nil {
		t.Skip(err)
	}
	defer context.Close()
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	requests := []Request{{Command: commandSync, Descriptor: uint32(file.Fd())}, {Command: commandSync, Descriptor: 1 << 30}}
	refusals := make(chan int, 1)
	submitter, err := StartSubmitter(context, requests, func(index int, errno unix.Errno) {
		if errno != unix.EBADF {
			t.Errorf("request %d was refused with %v, expected EBADF", index, errno)
		}
		refusals <- index
	})
	if err != nil {
		t.Fatal(err)
	}
	defer submitter.Close()
	for range 3 {
		submitter.Submit(1)
		submitter.Submit(0)
		runtime.GC() // the thread must hold up neither the collector nor the only processor
		if index := <-refusals; index != 1 {
			t.Errorf("request %d was refused, expected request 1", index)
		}
		if result, errno := context.awaitResult(); result != 0 || errno != 0 {
			t.Errorf("the sync ended with %d and %v, expected success", result, errno)
		}
	}
}
