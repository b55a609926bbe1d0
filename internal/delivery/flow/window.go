package flow

// window limits the bytes in flight. It admits a request while any space is left, so one request
// always fits, whatever its size. The zero value has no space.
type window struct{ size, usedBytes int64 }

// hasSpace reports whether another request may start.
func (w *window) hasSpace() bool { return w.usedBytes < w.size }

// grow adds byteCount to the size, up to maxSize.
func (w *window) grow(byteCount, maxSize int64) { w.size = min(w.size+byteCount, maxSize) }

// shrink takes byteCount from the size, down to minSize. A smaller window keeps its size.
func (w *window) shrink(byteCount, minSize int64) {
	w.size = max(w.size-byteCount, min(w.size, minSize))
}

// decay shrinks a window of which under a quarter is used. Its size is then no evidence of the
// path's capacity (RFC 7661), and would admit a later backlog as one burst.
func (w *window) decay(byteCount, minSize int64) {
	if w.usedBytes < w.size/4 {
		w.shrink(byteCount, minSize)
	}
}
