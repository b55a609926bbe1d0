//go:build !linux

package cache

import "os"

// startWriteback does nothing. Only Linux can write data back without flushing the device's cache.
func startWriteback(*os.File) error { return nil }

// disableHugePages does nothing. Only Linux has transparent huge pages.
func disableHugePages() {}

// raiseOOMScore does nothing. Only Linux has that score.
func raiseOOMScore(int) {}
