package workload

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Account is an index into Placement.Handles. Unlike a snapshot index, it is the same in every
// epoch, and it can name an account that is in no snapshot.
type Account uint32

const (
	// NoAccount is the result of a failed search.
	NoAccount = ^Account(0)
	// NoRelay is the home of an account that is hosted nowhere.
	NoRelay = -1
)

// Placement lists accounts and their home relays. The zero value is empty.
type Placement struct {
	RelayCount int
	Handles    []string
	Homes      []int32 // by account: a relay index, or NoRelay

	byHandle map[string]Account
}

// AddAccount returns the account called handle. It adds a new one as hosted nowhere.
func (p *Placement) AddAccount(handle string) Account {
	account := p.FindAccount(handle)
	if account == NoAccount {
		if p.byHandle == nil {
			p.byHandle = map[string]Account{}
		}
		account, handle = Account(len(p.Handles)), strings.Clone(handle)
		p.byHandle[handle] = account
		p.Handles, p.Homes = append(p.Handles, handle), append(p.Homes, NoRelay)
	}
	return account
}

// HostAccount makes relay the home of the account called handle, adding either if necessary.
func (p *Placement) HostAccount(handle string, relay int) Account {
	account := p.AddAccount(handle)
	p.Homes[account], p.RelayCount = int32(relay), max(p.RelayCount, relay+1)
	return account
}

// FindAccount returns the account called handle, or NoAccount.
func (p *Placement) FindAccount(handle string) Account {
	if account, found := p.byHandle[handle]; found {
		return account
	}
	return NoAccount
}

// GroupByRelay returns the accounts of each relay.
func (p *Placement) GroupByRelay() [][]Account {
	groups := make([][]Account, p.RelayCount)
	for account, home := range p.Homes {
		if home != NoRelay {
			groups[home] = append(groups[home], Account(account))
		}
	}
	return groups
}

var placementColumns = []string{"account", "relay"}

// ReadPlacement reads a placement file. RelayCount is one more than its highest relay index.
func ReadPlacement(path string) (*Placement, error) {
	placement := &Placement{}
	return placement, readTable(path, placementColumns, func(fields []string) error {
		if fields[0] == "" {
			return errors.New("account is empty")
		}
		relay, err := parseBounded("relay", fields[1], MaxRelays-1)
		if err != nil {
			return err
		}
		account := placement.AddAccount(fields[0])
		if earlier := int(placement.Homes[account]); earlier != NoRelay && earlier != relay {
			return fmt.Errorf("account %q is on both relay %d and relay %d", fields[0], earlier, relay)
		}
		placement.HostAccount(fields[0], relay)
		return nil
	})
}

// WriteFile writes a placement file.
func (p *Placement) WriteFile(path string) error {
	return writeTable(path, placementColumns, func(yield func([]string) bool) {
		for account, home := range p.Homes {
			if home != NoRelay && !yield([]string{p.Handles[account], strconv.Itoa(int(home))}) {
				return
			}
		}
	})
}
