package workload

import (
	"encoding/gob"
	"fmt"
	"os"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
)

const partVersion = 1

// Part is what one shard replays, in a form that loads in a fraction of a second.
type Part struct {
	Version   int
	Workload  *Workload
	Strangers []bool // see MarkStrangers
}

// DropUnusedAccounts renumbers the accounts, keeping those that the shard hosts or the trace names.
func (w *Workload) DropUnusedAccounts() {
	previous := w.Placement
	w.Placement = Placement{RelayCount: previous.RelayCount}
	keep := func(account Account) Account {
		return w.HostAccount(previous.Handles[account], int(previous.Homes[account]))
	}
	for account, home := range previous.Homes {
		if home != NoRelay && w.Shard.Contains(int(home)) {
			keep(Account(account))
		}
	}
	for index := range w.Trace {
		send := &w.Trace[index]
		send.Sender, send.Recipient = keep(send.Sender), keep(send.Recipient)
	}
}

// WriteFile durably writes the part to path.
func (p Part) WriteFile(path string) error {
	p.Version = partVersion
	return atomicfile.Write(path, 0o600, func(file *os.File) error { return gob.NewEncoder(file).Encode(p) })
}

// ReadPart reads a file that Part.WriteFile wrote.
func ReadPart(path string) (part Part, err error) {
	file, err := os.Open(path)
	if err != nil {
		return part, err
	}
	defer file.Close()
	if err := gob.NewDecoder(file).Decode(&part); err != nil {
		return part, fmt.Errorf("%s: %w", path, err)
	}
	if part.Version != partVersion || part.Workload == nil {
		return part, fmt.Errorf("%s has version %d; this program reads version %d", path, part.Version, partVersion)
	}
	part.Workload.byHandle = make(map[string]Account, len(part.Workload.Handles))
	for account, handle := range part.Workload.Handles {
		part.Workload.byHandle[handle] = Account(account)
	}
	return part, nil
}
