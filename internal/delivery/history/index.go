package history

// index is a hash table with linear probing. A slot is never deleted: it expires with its chunk, and is
// dropped when the table is next rebuilt.
type index struct {
	slots []slot // a half to three quarters are used
	count int
}

type slot struct {
	hash   uint32 // 0 if the slot is free
	serial uint32
}

// serialRange is the serials of the entries that have not expired. It may wrap around.
type serialRange struct{ first, count uint32 }

func (r serialRange) contains(serial uint32) bool { return serial-r.first < r.count }

func (x *index) getHome(hash uint32) int { return int(uint64(hash) * uint64(len(x.slots)) >> 32) }

func (x *index) getNextOffset(offset int) int {
	if offset+1 == len(x.slots) {
		return 0
	}
	return offset + 1
}

// appendSerials appends the serials in live that were inserted with hash.
func (x *index) appendSerials(serials []uint32, hash uint32, live serialRange) []uint32 {
	for offset := x.getHome(hash); len(x.slots) > 0 && x.slots[offset].hash != 0; offset = x.getNextOffset(offset) {
		if candidate := x.slots[offset]; candidate.hash == hash && live.contains(candidate.serial) {
			serials = append(serials, candidate.serial)
		}
	}
	return serials
}

func (x *index) insertSlot(added slot, live serialRange) {
	if 4*x.count >= 3*len(x.slots) {
		x.rebuildSlots(live)
	}
	x.storeSlot(added)
}

func (x *index) storeSlot(added slot) {
	offset := x.getHome(added.hash)
	for x.slots[offset].hash != 0 {
		offset = x.getNextOffset(offset)
	}
	x.slots[offset] = added
	x.count++
}

func (x *index) rebuildSlots(live serialRange) {
	kept := x.slots[:0]
	for _, candidate := range x.slots {
		if candidate.hash != 0 && live.contains(candidate.serial) {
			kept = append(kept, candidate)
		}
	}
	*x = index{slots: make([]slot, 2*len(kept)+8)}
	for _, moved := range kept {
		x.storeSlot(moved)
	}
}
