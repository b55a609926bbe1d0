package store

// Position is a logical byte offset in a log. A record keeps its position across restarts and
// restores, and has the same position in every replica's copy.
type Position uint64
