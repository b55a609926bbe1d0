//go:build !linux

package relay

import "context"

// maintainHugePages does nothing. Only Linux has transparent huge pages.
func (*driver) maintainHugePages(context.Context) {}
