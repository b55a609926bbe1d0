package prefetch

func loadRange(address, size uintptr)
