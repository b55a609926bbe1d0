package store

// Position is a logical byte offset in a log. A record keeps its position across restarts and
// restores, and has the same position in every replica's copy.
type Position uint64

// MaxPosition bounds the positions that decoders accept, so that sums of positions cannot overflow.
const MaxPosition Position = 1 << 62
