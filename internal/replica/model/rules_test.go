package model

import "math/bits"

// mutation weakens one rule.
type mutation string

const (
	noMutation            mutation = ""
	countsAnySecret       mutation = "a peer counts whatever its secret"
	skipsSecretQuorum     mutation = "a replaced secret needs no confirmation"
	trustsNewcomers       mutation = "a newcomer is established at once"
	forgetsDeparted       mutation = "a removed relay leaves the write quorum at once"
	skipsReadQuorum       mutation = "statements need no read quorum"
	ignoresStatedVersion  mutation = "a statement of any membership excuses its issuer"
	ignoresStatedLog      mutation = "a statement's log need not be available"
	skipsWriteQuorum      mutation = "a start needs no write quorum"
	ranksByVersionOnly    mutation = "memberships are not ranked by quorum term"
	prefersHigherLocalLog mutation = "a local log with a higher term overrides a learned ancestry"
	commitsWithoutFormer  mutation = "a new primary commits alone before a confirmation"
	confirmsWithOne       mutation = "one relay confirms whatever the absence tolerance"
	lowersToleranceAtOnce mutation = "a lower absence tolerance needs no confirmation"
	toleratesPrimary      mutation = "the primary may be among the absent relays"
	toleratesOneMore      mutation = "one more relay may be absent"
	ignoresForeignTerms   mutation = "absent relays are tolerated beside a term that the membership does not know"
	ignoresLateStatement  mutation = "an answer after discovery replaces a statement"
	toleratesWithoutVotes mutation = "absent relays are tolerated without a read quorum"
)

// rules are the transitions of a model.
type rules struct {
	peerCount, readQuorum int
	hasTolerance          bool // the absence tolerance can be 1
	mutation              mutation
	evidenceBuffers
	discoveries []start // those already expanded, of the state that is being expanded
	// visit receives each successor of the state that is being expanded.
	visit func(next *state, event string, peer int)
}

func countPeers(s peerSet) int { return bits.OnesCount8(uint8(s)) }

// hasWriteQuorum is Membership.countMissingForWriteQuorum.
func (r *rules) hasWriteQuorum(m *membership, present peerSet) bool {
	return countPeers((m.named|m.departed)&^present) < r.readQuorum
}

// getMembership returns the membership in the owner's memory.
func (s *state) getMembership() membership {
	m := s.disk.membership
	if s.process.isConfirmed {
		m.established, m.unconfirmed, m.departed, m.formerPrimaries, m.formerTolerance = m.named, 0, 0, 0, 0
	}
	return m
}

func (s *state) saveMembership(next membership) {
	s.disk.membership, s.process.confirmers, s.process.activeConfirmers, s.process.isConfirmed = next, 0, 0, false
}

// isActive is Roster.isActive.
func (r *rules) isActive(s *state, index int) bool {
	m := s.getMembership()
	matches := m.secrets[index] == 0 || m.secrets[index] == s.peers[index].secret || r.mutation == countsAnySecret
	return m.established.has(index) && !m.unconfirmed.has(index) && matches
}

// isOutranked is Membership.IsOutranked.
func (r *rules) isOutranked(m, other *membership) bool {
	if m.quorumTerm == other.quorumTerm || r.mutation == ranksByVersionOnly {
		return m.isBefore(other.version)
	}
	return m.quorumTerm < other.quorumTerm
}

func (r *rules) expandState(s *state) {
	r.takeImage(*s)
	for index := range r.peerCount {
		r.fenceOwner(*s, index)
	}
	if !s.process.isRunning {
		r.startOwner(*s)
		return
	}
	r.stopOwner(*s, "crash")
	r.advanceRun(s)
	for index := range r.peerCount {
		r.announceMembership(*s, index)
		r.openStream(*s, index)
		r.retireCopy(*s, index)
		r.changeMembership(s, index)
	}
}

// fenceOwner is Service.fenceOwner. A peer's reboot is a fence whose statement is never used.
func (r *rules) fenceOwner(s state, index int) {
	p := &s.peers[index]
	if s.budget.fences == 0 || int(p.secret)+1 == maxSecretCount || p.stored.term == 0 {
		return
	}
	s.budget.fences--
	p.statements[p.secret] = statement{p.stored.version, p.log}
	p.secret++
	s.process.streaming &^= 1 << index
	r.visit(&s, "fence", index)
}

// announceMembership is a configure or announce frame and its report. A lost report would only keep the owner waiting.
func (r *rules) announceMembership(s state, index int) {
	m, p := s.getMembership(), &s.peers[index]
	switch {
	case !(m.named | m.departed).has(index):
		return
	case p.stored.term > m.term:
		r.endRun(s, index)
		return
	case m.established != m.named || m.unconfirmed|m.departed|m.formerPrimaries != 0 || m.formerTolerance > m.absenceTolerance:
		s.process.confirmers |= 1 << index
		if r.isActive(&s, index) {
			s.process.activeConfirmers |= 1 << index
		}
		if r.isConfirmed(&m, &s.process) {
			s.process.isConfirmed, s.process.confirmers, s.process.activeConfirmers = true, 0, 0
		}
	}
	p.stored = s.disk.membership
	r.visit(&s, "announce", index)
}

// isConfirmed is Confirmer.applyConfirmations.
func (r *rules) isConfirmed(m *membership, p *process) bool {
	requiredCount := 1 + int(max(m.absenceTolerance, m.formerTolerance))
	if r.mutation == confirmsWithOne {
		requiredCount = 1
	}
	return countPeers(p.activeConfirmers) >= requiredCount || countPeers(p.confirmers&m.established) >= requiredCount && r.hasWriteQuorum(m, p.confirmers)
}

// endRun is owner.endRun for a peer that stores a later term.
func (r *rules) endRun(s state, index int) {
	successor, learned := s.getMembership(), s.peers[index].stored
	if r.isOutranked(&successor, &learned) {
		successor = learned
	}
	successor.term = learned.term
	s.disk.membership, s.disk.areKeysStale = successor, true
	r.stopOwner(s, "end the run")
}

// openStream is owner.sendRewind, and the copy that follows it.
func (r *rules) openStream(s state, index int) {
	m, p := &s.disk.membership, &s.peers[index]
	isUseful := int(m.primary) == index || m.formerPrimaries.has(index) || s.budget.changes > 0
	if isUseful && m.members.has(index) && p.stored.version == m.version {
		p.log = s.disk.log
		s.process.streaming |= 1 << index
		r.visit(&s, "open a stream", index)
	}
}

// retireCopy is owner.retireCopy.
func (r *rules) retireCopy(s state, index int) {
	m, p := s.getMembership(), &s.peers[index]
	isPrimaryCurrent := s.process.streaming.has(int(m.primary)) && r.isActive(&s, int(m.primary))
	if isPrimaryCurrent && !m.members.has(index) && p.log != (log{}) && !m.isBefore(p.stored.version) {
		p.stored, p.log = s.disk.membership, log{}
		r.visit(&s, "retire", index)
	}
}

// changeMembership is Placer.ReconcileMembership, for one change at a time.
func (r *rules) changeMembership(s *state, index int) {
	if s.budget.changes == 0 {
		return
	}
	bit, p := peerSet(1<<index), &s.peers[index]
	save := func(event string, change func(*membership)) {
		next, m := *s, s.getMembership()
		m.number++
		change(&m)
		next.saveMembership(m)
		next.process.streaming &= m.members
		next.budget.changes--
		r.visit(&next, event, index)
	}
	current := s.getMembership()
	if !current.named.has(index) {
		for _, first := range [...]secret{0, p.secret} {
			save("add", func(m *membership) { r.addRelay(m, index, first) })
		}
		return
	}
	if current.secrets[index] != p.secret {
		save("admit the secret", func(m *membership) { r.admitSecret(m, index, p.secret) })
	}
	if int(current.primary) == index {
		if r.hasTolerance {
			save("change the absence tolerance", r.toggleTolerance)
		}
		return
	}
	save("exchange the roles of member and witness", func(m *membership) { m.members ^= bit })
	save("remove", func(m *membership) {
		if r.mutation != forgetsDeparted {
			m.departed |= m.established & bit
		}
		m.named, m.members, m.established, m.unconfirmed, m.secrets[index] = m.named&^bit, m.members&^bit, m.established&^bit, m.unconfirmed&^bit, 0
	})
	if s.process.streaming.has(index) && r.isActive(s, index) && p.log == s.disk.log {
		save("make primary", func(m *membership) { r.changePrimary(m, index) })
	}
}

// changePrimary is Membership.setPrimary.
func (r *rules) changePrimary(m *membership, index int) {
	if max(m.absenceTolerance, m.formerTolerance) > 0 && r.mutation != commitsWithoutFormer {
		m.formerPrimaries |= 1 << m.primary
	}
	m.primary, m.formerPrimaries = int8(index), m.formerPrimaries&^(1<<index)
}

// toggleTolerance is Membership.setAbsenceTolerance.
func (r *rules) toggleTolerance(m *membership) {
	if r.mutation != lowersToleranceAtOnce {
		m.formerTolerance = max(m.formerTolerance, m.absenceTolerance)
	}
	m.absenceTolerance ^= 1
}

func (r *rules) addRelay(m *membership, index int, first secret) {
	m.named, m.members, m.departed, m.secrets[index] = m.named|1<<index, m.members|1<<index, m.departed&^(1<<index), first
	if r.mutation == trustsNewcomers {
		m.established |= 1 << index
	}
}

// admitSecret is Roster.AdmitSecrets.
func (r *rules) admitSecret(m *membership, index int, present secret) {
	if m.secrets[index] != 0 && m.secrets[index] != present && r.mutation != skipsSecretQuorum {
		m.unconfirmed |= 1 << index
	}
	m.secrets[index] = present
}

// advanceRun visits an append, a commit, the save of a confirmation and a clean shutdown.
func (r *rules) advanceRun(s *state) {
	m := s.getMembership()
	if next := *s; s.budget.appends > 0 {
		next.disk.log = s.disk.log.appendRecord(m.term)
		next.budget.appends--
		r.visit(&next, "append", noPeer)
	}
	r.commitLog(*s, m.formerPrimaries|1<<m.primary)
	next := *s
	next.saveMembership(m)
	if s.process.isConfirmed {
		r.visit(&next, "save the confirmation", noPeer)
	}
	next.disk.closedTerm = m.term
	r.stopOwner(next, "shut down")
}

// commitLog is Placer.BuildPlan and Pipeline.advanceCommit.
func (r *rules) commitLog(s state, acknowledgers peerSet) {
	for index := range r.peerCount {
		if !acknowledgers.has(index) {
			continue
		}
		if !s.process.streaming.has(index) || !r.isActive(&s, index) {
			return
		}
		s.peers[index].log = s.disk.log
	}
	s.committed = s.disk.log
	r.visit(&s, "commit", noPeer)
}

func (r *rules) takeImage(s state) {
	if s.budget.images > 0 {
		s.budget.images--
		s.images[s.budget.images] = s.disk
		s.images[s.budget.images].hasRebooted = true
		r.visit(&s, "take an image", noPeer)
	}
}

// stopOwner leaves the disk as it is, or reboots, or restores each image, whole or without its log.
func (r *rules) stopOwner(s state, event string) {
	if s.budget.starts == 0 {
		return
	}
	s.process = process{}
	images := s.images
	if s.budget.starts == 1 { // what the last start cannot use is cleared, so that more states are equal
		s.budget, s.images = budget{starts: 1, fences: s.budget.fences}, [maxImageCount]disk{}
	}
	r.visit(&s, event, noPeer)
	s.disk.hasRebooted = true
	r.visit(&s, "stop and reboot", noPeer)
	for _, image := range images {
		if s.disk = image; image.membership.term != 0 {
			r.visit(&s, "restore an image", noPeer)
			s.disk.log, s.disk.areKeysStale, s.disk.isLogOutdated = log{}, true, true
			r.visit(&s, "restore the keys alone", noPeer)
		}
	}
}
