//go:build !linux

package mmap

// MakeHugeSlice is make([]T, count). Only Linux offers transparent huge pages.
func MakeHugeSlice[T any](count int) []T { return make([]T, count) }

func adviseHugePages([]byte) {}

// CollapseCode returns 0.
func CollapseCode() (byteCount int) { return 0 }
