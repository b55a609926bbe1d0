//go:build !amd64

package prefetch

func loadRange(_, _ uintptr) {}
