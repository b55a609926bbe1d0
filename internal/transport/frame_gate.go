package transport

import (
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/link"
)

// FrameClass says how a frame is sent. Each is one method of link.Links.
type FrameClass uint8

// The classes of frames.
const (
	FrameControl FrameClass = iota
	FrameAwaitingReply
	FrameBulk
	FrameUnreliable
)

// MaxHeaderSize is the size limit of the header that QueueFrame puts before a frame.
const MaxHeaderSize = 12

func (c FrameClass) getStream() streamID {
	if c == FrameBulk {
		return streamBulk
	}
	return streamControl
}

// FrameGate decides whether a frame may be queued, and counts the cause if not.
type FrameGate struct{ refusedNoLink, refusedFrameSize, refusedSendBuffer *counter.Counter }

// NewFrameGate returns a FrameGate that counts in set.
func NewFrameGate(set *counter.Set) FrameGate {
	return FrameGate{
		set.RegisterCause(refusedCounterName, "no_link"), set.RegisterCause(refusedCounterName, "frame_size"), set.RegisterCause(refusedCounterName, "send_buffer"),
	}
}

// Backlog is the bytes that wait ahead of a frame.
type Backlog struct {
	Stream int // on its stream of its link
	Total  int // on all links
}

// AdmitFrame reports whether a frame of size bytes may be queued behind backlog.
func (g FrameGate) AdmitFrame(limits *Limits, hasLink bool, class FrameClass, size int, backlog Backlog) bool {
	switch {
	case !hasLink:
		g.refusedNoLink.Increment()
	case size == 0 || size > link.MaxFrameSize || class == FrameUnreliable && size > link.MaxUnreliableFrameSize:
		g.refusedFrameSize.Increment()
	case !limits.hasSendBuffer(class, size, backlog):
		g.refusedSendBuffer.Increment()
	default:
		return true
	}
	return false
}

// hasSendBuffer stops bulk streams at half of the total and other long queues at three quarters,
// so that a few slow peers cannot block all others.
func (l *Limits) hasSendBuffer(class FrameClass, size int, backlog Backlog) bool {
	totalLimit := l.TotalSendBytes
	switch {
	case backlog.Stream <= link.MaxFrameSize:
	case class == FrameBulk:
		totalLimit /= 2
	default:
		totalLimit = totalLimit / 4 * 3
	}
	return backlog.Stream+size <= l.LinkSendBytes && backlog.Total+size <= totalLimit
}
