//go:build !linux

package grouplink

import "net"

// hasQueue is false, so only group.Limits.MaxInflightBytes bounds a catch-up.
func hasQueue(net.Conn) bool { return false }
