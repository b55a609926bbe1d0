package protocol

// GetMoveCounter returns the first argument of NewIncarnation.
func (i Incarnation) GetMoveCounter() uint32 { return uint32(i >> generationBits) }

// GetGeneration returns the second argument of NewIncarnation.
func (i Incarnation) GetGeneration() uint64 { return uint64(i & (1<<generationBits - 1)) }
