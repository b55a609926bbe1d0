// Package aio wraps the asynchronous I/O system calls of Linux, and syncs files through them.
package aio
