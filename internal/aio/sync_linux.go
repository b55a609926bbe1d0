package aio

import (
	"os"

	"golang.org/x/sys/unix"
)

const maxIdleContexts = 32

// idleContexts avoids Context.Close, which takes tens of milliseconds.
var idleContexts = make(chan Context, maxIdleContexts)

// SyncFile is file.Sync, but a kernel worker performs the sync.
//
// The block layer admits only a few flushes and metadata writes at a time, and hands each free slot
// to the longest waiter. A user thread keeps that slot while it waits for a CPU. On a saturated
// machine, a few of them stall the syncs of all processes (journal/writeback-throttling.md).
func SyncFile(file *os.File) error { return syncInWorker(file, commandSync) }

// SyncData is SyncFile without the metadata that reading the data does not need.
func SyncData(file *os.File) error { return syncInWorker(file, commandSyncData) }

// syncInWorker falls back to file.Sync if the kernel refuses the request.
func syncInWorker(file *os.File, command uint16) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	context, err := acquireContext()
	if err != nil {
		return file.Sync()
	}
	isSubmitted := false
	_ = connection.Control(func(descriptor uintptr) { // file.Sync reports a closed file
		isSubmitted = context.Submit(&Request{Command: command, Descriptor: uint32(descriptor)})
	})
	if !isSubmitted {
		releaseContext(context)
		return file.Sync()
	}
	result, errno := context.awaitResult()
	if errno != 0 {
		context.Close() // a later sync must not receive this one's event
		return os.NewSyscallError("io_getevents", errno)
	}
	releaseContext(context)
	if result < 0 {
		return &os.PathError{Op: "sync", Path: file.Name(), Err: unix.Errno(-result)}
	}
	return nil
}

func acquireContext() (Context, error) {
	select {
	case context := <-idleContexts:
		return context, nil
	default:
		return NewContext(1)
	}
}

func releaseContext(context Context) {
	select {
	case idleContexts <- context:
	default:
		context.Close()
	}
}
