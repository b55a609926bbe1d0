package history

// findMessageRows returns the range of the entries that have the same message as number.
func (l *ledger) findMessageRows(number Number) (start, end Number) {
	for start = number; l.getEntry(start).has(flagSameMessage); {
		start--
	}
	for end = number + 1; int(end) < l.entryCount && l.getEntry(end).has(flagSameMessage); {
		end++
	}
	return start, end
}

// inferSavedList follows a reply or a reception. A list is saved for all recipients or for none, so if one without a definite
// reply has arrived, each of its deliveries must arrive or be reported.
func (l *ledger) inferSavedList(cause *Record) {
	arrived := l.getEntry(cause.Message)
	if !arrived.has(flagListed) || !arrived.has(flagUnconfirmed) || !arrived.has(flagReceived) || arrived.has(flagSaved) {
		return
	}
	saved := Record{Kind: KindSaved, Time: cause.Time, ID: arrived.id, Epoch: uint64(arrived.epoch)}
	start, end := l.findMessageRows(cause.Message)
	for saved.Message = start; saved.Message < end; saved.Message++ {
		l.update(saved.Message, func(e *entry) { l.applySaved(e, &saved) })
	}
}

// measureList adds the latency of the last eligible recipient of the list that starts at first, among those that the shard observes.
func (l *ledger) measureList(summary *Summary, first Number) {
	var latest delay
	isFinite, isEligible := true, false
	for number, end := l.findMessageRows(first); number < end; number++ {
		if e := l.getEntry(number); l.header.isObserved(e.recipient) && l.isEligible(e) {
			latest, isFinite, isEligible = max(latest, e.receiveDelay), isFinite && e.hasFiniteLatency(), true
		}
	}
	if isEligible {
		summary.LastRecipientLatency.add(latest, isFinite)
	}
}
