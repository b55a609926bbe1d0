//go:build !linux

package aio

import "os"

// SyncFile is file.Sync, which on macOS uses F_FULLFSYNC to flush the drive's cache.
func SyncFile(file *os.File) error { return file.Sync() }

// SyncData is SyncFile.
func SyncData(file *os.File) error { return file.Sync() }
