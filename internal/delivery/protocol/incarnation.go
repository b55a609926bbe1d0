package protocol

// GetMoveCounter returns the first argument of NewIncarnation.
func (i Incarnation) GetMoveCounter() uint32 { return uint32(i >> generationBits) }
