package membership

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"mosaiccommons.example/hypermesh/internal/store"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Membership is an owner's numbered replica set. It is synced beside the keys before it is used,
// and replicas keep a sealed copy.
type Membership struct {
	protocol.Version
	Members []protocol.Member
	// Primary is the member that holds every committed record.
	Primary identity.RelayID
	Base    Base // qualifies that while the primary has only a suffix
	// Ancestry is the history of the owner's log, trimmed terms included.
	Ancestry protocol.History
	// LossTerm is the last term that started without a required replica or found a late tail, or 0.
	LossTerm protocol.Term
	// VoidTerm is the last term that had evidence of missing records, or 0. A wait that ends with an intact log has none.
	VoidTerm protocol.Term
	// RestoreTerm is the last term whose start may have lacked records that an earlier run had synced only locally, or 0.
	RestoreTerm protocol.Term
	// Witnesses hold no records. They store the latest membership.
	Witnesses []protocol.Member
	// newcomers are the members and witnesses that an earlier membership may not lead to. The others
	// are established. Once one of those has synced this membership, all are.
	newcomers []identity.RelayID
	// Departed are the established relays that were removed since the last confirmation. They still count
	// in the size of a write quorum.
	Departed []protocol.Member
	secrets  map[identity.RelayID]namedSecret // immutable
	// QuorumTerm is the last term that a write quorum stored before its run began (see IsOutranked).
	QuorumTerm protocol.Term
	absenceRule
}

// IsOutranked reports whether other describes the log better than m. A start that never finished may
// have had a higher term than a later one that did not hear of it, but not a higher QuorumTerm.
func (m *Membership) IsOutranked(other *Membership) bool {
	return m.QuorumTerm < other.QuorumTerm || m.QuorumTerm == other.QuorumTerm && m.IsBefore(other.Version)
}

// Merge returns the contents of the better one, with a version that is at least that of each.
func Merge(a, b Membership) Membership {
	if a.IsOutranked(&b) {
		a, b = b, a
	}
	a.Term = max(a.Term, b.Term)
	return a
}

// ListRelays returns the members and then the witnesses. A relay can be both.
func (m *Membership) ListRelays() []protocol.Member { return slices.Concat(m.Members, m.Witnesses) }

// ListDistinctRelays lists a relay once, even if it is both a member and a witness.
func (m *Membership) ListDistinctRelays() []protocol.Member {
	return slices.Concat(m.Members, slices.DeleteFunc(slices.Clone(m.Witnesses), func(w protocol.Member) bool { return m.HasMember(w.ID) }))
}

// HasRelay reports whether m names id, as a member or as a witness.
func (m *Membership) HasRelay(id identity.RelayID) bool {
	return m.HasMember(id) || slices.ContainsFunc(m.Witnesses, func(other protocol.Member) bool { return other.ID == id })
}

// IsEstablished reports whether m names id, and every earlier membership leads to it.
func (m *Membership) IsEstablished(id identity.RelayID) bool {
	return m.HasRelay(id) && !slices.Contains(m.newcomers, id)
}

// ListEstablished lists each established relay once.
func (m *Membership) ListEstablished() []protocol.Member {
	return slices.DeleteFunc(m.ListDistinctRelays(), func(relay protocol.Member) bool { return !m.IsEstablished(relay.ID) })
}

func (m *Membership) listDeparted(previous *Membership) []protocol.Member {
	return slices.DeleteFunc(slices.Concat(previous.Departed, previous.ListEstablished()), func(relay protocol.Member) bool {
		return m.HasRelay(relay.ID) || previous.Primary == protocol.NoRelay
	})
}

// listNewcomers returns nil if previous has no primary, because no start trusts an old copy of it.
// The primary is established, so all relays are newcomers only in a membership of earlier software.
func (m *Membership) listNewcomers(previous *Membership) (newcomers []identity.RelayID) {
	relays := m.ListRelays()
	for _, relay := range relays {
		if !previous.IsEstablished(relay.ID) {
			newcomers = append(newcomers, relay.ID)
		}
	}
	if previous.Primary == protocol.NoRelay || len(newcomers) == len(relays) {
		return nil
	}
	return newcomers
}

// IsRequired reports whether a restore needs the copy of the member id.
func (m *Membership) IsRequired(id identity.RelayID) bool { return id == m.Primary || id == m.Base.ID }

// HasMember reports whether m names id as a replica.
func (m *Membership) HasMember(id identity.RelayID) bool {
	return slices.ContainsFunc(m.Members, func(other protocol.Member) bool { return other.ID == id })
}

func (m *Membership) encode() []byte {
	buffer := protocol.AppendMembers(protocol.AppendVersion(nil, m.Version), m.Members)
	buffer = protocol.AppendHistory(append(buffer, m.Primary[:]...), m.Ancestry)
	buffer = protocol.AppendMembers(binary.LittleEndian.AppendUint64(buffer, uint64(m.LossTerm)), m.Witnesses)
	for _, relay := range m.ListRelays() {
		buffer = wire.AppendBool(buffer, slices.Contains(m.newcomers, relay.ID))
	}
	buffer = protocol.AppendMembers(binary.LittleEndian.AppendUint64(m.Base.appendTo(buffer), uint64(m.QuorumTerm)), m.Departed)
	for _, relay := range m.ListRelays() {
		named := m.secrets[relay.ID]
		buffer = wire.AppendBool(append(buffer, named.Secret[:]...), named.isUnconfirmed)
	}
	buffer = m.appendAbsenceRule(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, 0), uint64(m.VoidTerm)))
	return binary.LittleEndian.AppendUint64(buffer, uint64(m.RestoreTerm))
}

// decodeMembership also accepts an encoding that ends before the witnesses, the base, the quorum term, the absence rule
// or the restore term.
func decodeMembership(encoded []byte) (Membership, error) {
	reader := wire.NewReader(encoded)
	m := Membership{Version: protocol.ReadVersion(&reader), Members: protocol.ReadMembers(&reader)}
	reader.Fill(m.Primary[:])
	m.Ancestry, m.LossTerm = protocol.ReadHistory(&reader), protocol.Term(reader.Uint64())
	if reader.Len() > 0 {
		m.Witnesses = protocol.ReadMembers(&reader)
		for _, relay := range m.ListRelays() {
			if reader.Bool() {
				m.newcomers = append(m.newcomers, relay.ID)
			}
		}
	}
	if reader.Len() > 0 {
		m.Base = readBase(&reader)
	}
	m.QuorumTerm = m.Term
	if reader.Len() > 0 {
		m.QuorumTerm, m.Departed, m.secrets = protocol.Term(reader.Uint64()), protocol.ReadMembers(&reader), map[identity.RelayID]namedSecret{}
		for _, relay := range m.ListRelays() {
			var named namedSecret
			reader.Fill(named.Secret[:])
			named.isUnconfirmed = reader.Bool()
			m.secrets[relay.ID] = named
		}
	}
	if reader.Len() > 0 && reader.Uint64() != 0 { // version 0.2 ends with the primaries of its lost runs
		reader.Rest()
	}
	if reader.Len() > 0 {
		m.VoidTerm, m.absenceRule = protocol.Term(reader.Uint64()), readAbsenceRule(&reader)
	}
	if reader.Len() > 0 {
		m.RestoreTerm = protocol.Term(reader.Uint64())
	}
	return m, reader.Finish()
}

// Base is the member that holds every committed record before end. Its zero value means that the
// primary holds them all.
type Base struct {
	ID  identity.RelayID
	end store.Position
}

func (b Base) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, b.ID[:]...), uint64(b.end))
}

func readBase(reader *wire.Reader) (b Base) {
	reader.Fill(b.ID[:])
	b.end = protocol.ReadPosition(reader)
	return b
}

// namedSecret is the secret under which a membership lets a relay act.
type namedSecret struct {
	Secret protocol.Secret
	// isUnconfirmed marks a secret that replaced another. A start from an earlier membership may use a
	// statement for the former one, so it must be certain to learn of this membership.
	isUnconfirmed bool
}

func (m *Membership) hasUnconfirmedSecret() bool {
	for _, named := range m.secrets {
		if named.isUnconfirmed {
			return true
		}
	}
	return false
}

// confirmSecrets also forgets the departed relays, because no start can overlook m any more.
func (m *Membership) confirmSecrets() {
	m.secrets, m.Departed = maps.Clone(m.secrets), nil
	for id, named := range m.secrets {
		m.secrets[id] = namedSecret{Secret: named.Secret}
	}
}

func (m *Membership) needsConfirmation() bool {
	return len(m.newcomers)+len(m.Departed)+len(m.formerPrimaries) > 0 || m.formerTolerance > m.AbsenceTolerance || m.hasUnconfirmedSecret()
}

// getConfirmationCount returns how many established relays confirm m if that many are reachable.
func (m *Membership) getConfirmationCount() int {
	return max(minConfirmationCount, m.GetBindingTolerance()+1)
}

// countMissingForWriteQuorum returns how many more relays than the present ones a write quorum of m needs.
func (m *Membership) countMissingForWriteQuorum(isPresent func(protocol.Member) bool) int {
	return len(slices.DeleteFunc(slices.Concat(m.ListDistinctRelays(), m.Departed), isPresent)) - (protocol.ReadQuorum - 1)
}

// GetSecret returns the secret under which m lets the relay id act, or the zero secret.
func (m *Membership) GetSecret(id identity.RelayID) protocol.Secret { return m.secrets[id].Secret }

// WaiveConfirmation records the operator's order to go on without relays that will never confirm m.
func (m *Membership) WaiveConfirmation() {
	m.confirmSecrets()
	m.absenceRule = absenceRule{}
}

// Seal returns m as the keys directory and the named relays store it.
func (m *Membership) Seal(keys *sealedlog.Keyring, random *rand.ChaCha8) []byte {
	return keys.SealMembership(random, m.encode())
}

// Unseal reverses membership.seal, if this relay has sealed the value.
func Unseal(keys *sealedlog.Keyring, sealed []byte) (m Membership, isAuthentic bool) {
	encoded, isAuthentic := keys.OpenMembership(sealed)
	if !isAuthentic {
		return Membership{}, false
	}
	m, err := decodeMembership(encoded)
	return m, err == nil
}
