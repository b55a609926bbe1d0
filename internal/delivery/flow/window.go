package flow

// Window limits the bytes in flight. It admits a request while any room is left, so one request
// always fits, whatever its size. The zero value has no room.
type Window struct{ size, usedBytes int64 }

// NewWindow returns an empty window of size bytes.
func NewWindow(size int64) Window { return Window{size: size} }

// Size returns the limit in bytes.
func (w *Window) Size() int64 { return w.size }

// HasRoom reports whether another request may start.
func (w *Window) HasRoom() bool { return w.usedBytes < w.size }

// Acquire records that byteCount bytes are in flight.
func (w *Window) Acquire(byteCount int64) { w.usedBytes += byteCount }

// Release records that byteCount bytes are no longer in flight.
func (w *Window) Release(byteCount int64) { w.usedBytes -= byteCount }

// Grow adds byteCount to the size, up to maxSize.
func (w *Window) Grow(byteCount, maxSize int64) { w.size = min(w.size+byteCount, maxSize) }

// Shrink takes byteCount from the size, down to minSize. A smaller window keeps its size.
func (w *Window) Shrink(byteCount, minSize int64) {
	w.size = max(w.size-byteCount, min(w.size, minSize))
}

// Decay shrinks a window of which under a quarter is used. Its size is then no evidence of the
// path's capacity (RFC 7661), and would admit a later backlog as one burst.
func (w *Window) Decay(byteCount, minSize int64) {
	if w.usedBytes < w.size/4 {
		w.Shrink(byteCount, minSize)
	}
}
