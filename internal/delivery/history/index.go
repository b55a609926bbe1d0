package history

// index is a hash table with linear probing. Every message is looked up twice in a history that is
// far larger than the processor's caches, and a map's slot cannot be prefetched.
type index struct {
	slots []slot // at most three quarters are used
	count int
}

type slot struct {
	hash   uint32 // 0 if the slot is free
	serial uint32
}

func (x *index) getHome(hash uint32) int { return int(uint64(hash) * uint64(len(x.slots)) >> 32) }

func (x *index) wrapOffset(offset int) int { return offset & (len(x.slots) - 1) }

// findOffset returns the slot with hash whose serial matches, or else the free slot for hash.
func (x *index) findOffset(hash uint32, matches func(serial uint32) bool) (offset int, found bool) {
	for offset = x.getHome(hash); len(x.slots) > 0 && x.slots[offset].hash != 0; offset = x.wrapOffset(offset + 1) {
		if x.slots[offset].hash == hash && matches(x.slots[offset].serial) {
			return offset, true
		}
	}
	return offset, false
}

func (x *index) insertSlot(added slot) {
	if previous := x.slots; x.count >= len(previous)/4*3 {
		*x = index{slots: make([]slot, max(8, 2*len(previous)))}
		for _, moved := range previous {
			if moved.hash != 0 {
				x.insertSlot(moved)
			}
		}
	}
	offset, _ := x.findOffset(added.hash, func(uint32) bool { return false })
	x.slots[offset] = added
	x.count++
}

// deleteSlot moves later slots back, so that no free one separates a slot from its home.
func (x *index) deleteSlot(free int) {
	for offset := x.wrapOffset(free + 1); x.slots[offset].hash != 0; offset = x.wrapOffset(offset + 1) {
		if x.wrapOffset(offset-x.getHome(x.slots[offset].hash)) >= x.wrapOffset(offset-free) {
			x.slots[free], free = x.slots[offset], offset
		}
	}
	x.slots[free] = slot{}
	x.count--
}
