package salvage

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/message"
)

// PolicyMerger combines an account's entries of KindPolicy, one for each generation. Each has all fields, but its branch of the log
// may lack the choices of an earlier entry. The zero value has no entry.
type PolicyMerger struct {
	merged    *record.Record
	isPending bool
	setIn     [len(record.Policy{}.SetIn)]protocol.Incarnation // the highest of all entries
	choices   []*record.Record                                 // of KindRestrictionChoice
}

// AddEntry takes each result of ListEntries in order. A field whose latest choice is not pending keeps its value in a.
func (m *PolicyMerger) AddEntry(a *state.Account, entry Entry) {
	switch entry.Late.Kind {
	case record.KindPurge:
		*m = PolicyMerger{}
	case record.KindRestrictionChoice:
		m.choices = append(m.choices, entry.Late)
	case record.KindPolicy:
		m.addPolicy(a, entry)
	}
}

func (m *PolicyMerger) addPolicy(a *state.Account, entry Entry) {
	late, earlier, merged := entry.Late.Policy, a.Policy(), *entry.Late
	if m.merged != nil {
		earlier = m.merged.Policy
	}
	if !entry.IsPending {
		merged.Policy = a.Policy()
	}
	for field, setIn := range late.SetIn {
		if setIn < m.setIn[field] {
			merged.Policy.SetField(message.PolicyField(field), &earlier, earlier.SetIn[field])
		}
		m.setIn[field] = max(m.setIn[field], setIn)
	}
	for _, choice := range m.choices {
		chosen := late
		if chosen.SetField(choice.Field, &choice.Policy, 0); chosen != late { // the branch of late lacks that choice
			merged.Policy.SetField(choice.Field, &earlier, 0)
		}
	}
	m.merged, m.isPending = &merged, m.isPending || entry.IsPending
}

// GetPolicy returns a record of KindPolicy, or nil if no entry is pending.
func (m *PolicyMerger) GetPolicy() *record.Record {
	if !m.isPending {
		return nil
	}
	return m.merged
}

// KeepUnchosenRestriction returns late with each restricting field of a for which entries have no choice. An earlier release
// records none, and may have set that field since the loss.
func KeepUnchosenRestriction(a *state.Account, entries []Entry, late record.Policy) record.Policy {
	present := a.Policy()
	for _, field := range ListRestrictingFields(a) {
		if !slices.ContainsFunc(entries, func(entry Entry) bool {
			return entry.Late.Kind == record.KindRestrictionChoice && entry.Late.Field == field
		}) {
			late.SetField(field, &present, 0)
		}
	}
	return late
}

// ListRestrictingFields returns the fields of the account's restriction that do not have their default values.
func ListRestrictingFields(a *state.Account) (fields []message.PolicyField) {
	if a.Policy().IsSuspended {
		fields = append(fields, message.FieldIsSuspended)
	}
	if a.Policy().MessagesPerHour > 0 {
		fields = append(fields, message.FieldMessagesPerHour)
	}
	return fields
}
