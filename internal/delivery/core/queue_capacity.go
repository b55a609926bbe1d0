package core

import "github.com/gammazero/deque"

// MaxSpareItems bounds the memory that a burst leaves behind in one free list or queue.
const MaxSpareItems = 1024

// RetainCapacity keeps a queue that is drained after every batch from shrinking and growing again.
func RetainCapacity[T any](queue *deque.Deque[T]) { queue.SetBaseCap(min(queue.Cap(), MaxSpareItems)) }
