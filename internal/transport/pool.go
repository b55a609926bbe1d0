package transport

import (
	"math/bits"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	minBufferBits = 10
	// A size class retains pooledBytesPerClass, or minPooledBuffers if that is more.
	pooledBytesPerClass = 256 << 10
	minPooledBuffers    = 2
	maxPooledBufferBits = 20
	// Larger classes are emptied every releaseInterval, or one bulk transfer would leave 5 MiB behind.
	maxRetainedBufferBits = 12
	releaseInterval       = 10 * time.Second
)

// bufferPool recycles buffers whose capacities are powers of two, so that an idle link holds none
// and a busy link allocates none.
type bufferPool struct {
	free      [maxPooledBufferBits + 1][][]byte
	releaseAt clock.Instant
}

func (p *bufferPool) releaseLargeBuffers(now clock.Instant) {
	if now >= p.releaseAt {
		clear(p.free[maxRetainedBufferBits+1:])
		p.releaseAt = now.Add(releaseInterval)
	}
}

// get returns an empty buffer with at least the given capacity.
func (p *bufferPool) get(capacity int) []byte {
	class := max(bits.Len(uint(capacity-1)), minBufferBits)
	if class > maxPooledBufferBits || len(p.free[class]) == 0 {
		return make([]byte, 0, 1<<class)
	}
	return popLast(&p.free[class])
}

func (p *bufferPool) put(buffer []byte) {
	class := bits.TrailingZeros(uint(cap(buffer)))
	if class <= maxPooledBufferBits && len(p.free[class]) < max(pooledBytesPerClass>>class, minPooledBuffers) {
		p.free[class] = append(p.free[class], buffer[:0])
	}
}

// byteQueue is a contiguous first-in, first-out buffer whose memory comes from a bufferPool.
type byteQueue struct {
	buffer []byte
	head   int
}

func (q *byteQueue) getBytes() []byte { return q.buffer[q.head:] }
func (q *byteQueue) getSize() int     { return len(q.buffer) - q.head }
func (q *byteQueue) discard(size int) { q.head += size }

// extend adds size bytes of unspecified content and returns them. It moves the content only when
// that frees at least as many bytes as it copies, or when the buffer grows.
func (q *byteQueue) extend(pool *bufferPool, size int) []byte {
	if len(q.buffer)+size > cap(q.buffer) {
		content := q.getBytes()
		if len(content) <= q.head && len(content)+size <= cap(q.buffer) {
			q.buffer = append(q.buffer[:0], content...)
		} else {
			grown := append(pool.get(max(len(content)+size, 2*len(content))), content...)
			pool.put(q.buffer)
			q.buffer = grown
		}
		q.head = 0
	}
	q.buffer = q.buffer[:len(q.buffer)+size]
	return q.buffer[len(q.buffer)-size:]
}

func popLast[T any](stack *[]T) (value T) {
	last := len(*stack) - 1
	value, (*stack)[last] = (*stack)[last], value
	*stack = (*stack)[:last]
	return value
}

// padWithZeros extends buffer, within its capacity, to size.
func padWithZeros(buffer []byte, size int) []byte {
	clear(buffer[len(buffer):size])
	return buffer[:size]
}
