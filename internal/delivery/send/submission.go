package send

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// submission is a valid message that is not in the log yet.
type submission struct {
	sender                       *core.Account
	deliveries                   []delivery
	id                           message.ID
	content                      []byte
	mayHaveArrived, hasAutoRetry bool
	mayRepeatLostSend            bool
	followsKeyExpiry             bool
	arrival                      arrivalKind
}

// delivery is what a submission or a retry needs for one recipient.
type delivery struct {
	recipient    identity.AccountID
	recipientKey protocol.KeyTag
	handle       string
	admitted     admissionResult
	replaced     *outgoing // by a retry
}

func (s *submission) getCharge() int64 {
	return int64(len(s.deliveries)*state.ChargeOverhead + len(s.content))
}

// prepareSubmission validates and encodes request. The result's slices are valid until the next call.
func (s *submitter) prepareSubmission(now clock.Instant, sender *core.Account, request *message.Submission) (submission, error) {
	if err := validateSizes(request); err != nil {
		return submission{}, err
	}
	if err := s.resolveRecipients(sender, request); err != nil {
		return submission{}, err
	}
	mayHaveArrived := request.IdempotencyKey != "" && s.mayLackKeys(now, sender)
	added := submission{
		sender: sender, deliveries: s.deliveries, mayHaveArrived: mayHaveArrived, hasAutoRetry: request.AutoRetry,
		mayRepeatLostSend: mayHaveArrived && s.outbox.hasLostKeys(now, sender),
		followsKeyExpiry:  request.IdempotencyKey != "" && now >= s.outbox.uncommittedSendsUntil,
	}
	if len(request.Addressees) == 0 {
		added.id, added.content = s.encodeSubmission(sender, s.deliveries[0].recipient, s.deliveries[0].handle, request)
	} else {
		added.id, added.content = s.encodeListSubmission(sender, listRecipients(s.deliveries), request)
	}
	return added, nil
}

func validateSizes(request *message.Submission) error {
	switch {
	case len(request.Body) > message.MaxBodySize:
		return message.Refuse(message.CodeTooLarge, "body has %d bytes, the limit is %d", len(request.Body), message.MaxBodySize)
	case len(request.Addressees) > message.MaxRecipients:
		return message.Refuse(message.CodeTooLarge, "to has %d recipients, the limit is %d", len(request.Addressees), message.MaxRecipients)
	case len(request.ContentType) > message.MaxContentTypeSize || len(request.IdempotencyKey) > message.MaxIdempotencyKeySize:
		return message.Refuse(message.CodeInvalid, "content_type is limited to %d bytes and idempotency_key to %d",
			message.MaxContentTypeSize, message.MaxIdempotencyKeySize)
	case len(request.Thread) > message.MaxThreadSize:
		return message.Refuse(message.CodeInvalid, "thread has %d bytes, the limit is %d", len(request.Thread), message.MaxThreadSize)
	case !protocol.IsValidText(&request.Content):
		return message.Refuse(message.CodeInvalid, "body, content_type or thread is not valid UTF-8")
	}
	return nil
}

// resolveRecipients sets s.deliveries to one for each account that request names, however often, and s.addressed to the
// account of each name.
func (s *submitter) resolveRecipients(sender *core.Account, request *message.Submission) error {
	active := s.Epochs.Active
	if active == nil {
		return core.ErrNoEpoch
	}
	s.deliveries, s.addressed = s.deliveries[:0], s.addressed[:0]
	for nameIndex := range request.CountAddressees() {
		name := request.GetAddressee(nameIndex).To
		index, found := s.Epochs.FindListed(name)
		if !found {
			return s.Epochs.RefuseUnlisted(message.Refuse(message.CodeUnknownRecipient, "no account has the handle %.80q in epoch %d", name, active.Number))
		}
		if err := s.checkEnrolment(sender, index); err != nil {
			return err
		}
		if !slices.Contains(s.addressed, index) {
			s.deliveries = append(s.deliveries, s.newDelivery(index, s.Epochs.GetListedHandle(name, index)))
		}
		s.addressed = append(s.addressed, index)
	}
	return nil
}

func (s *submitter) newDelivery(recipient graph.Index, handle string) delivery {
	snapshot := s.Epochs.Active.Snapshot
	return delivery{recipient: snapshot.ID(recipient), recipientKey: protocol.NewKeyTag(snapshot.PublicKey(recipient)), handle: handle}
}

func listRecipients(deliveries []delivery) message.RecipientList {
	recipients := make(message.RecipientList, 0, len(deliveries)*len(identity.AccountID{}))
	for index := range deliveries {
		recipients = append(recipients, deliveries[index].recipient[:]...)
	}
	return recipients
}

// checkAddressees follows resolveRecipients.
func (s *submitter) checkAddressees(now clock.Instant, request *message.Submission) *message.Refusal {
	for nameIndex, index := range s.addressed {
		if refusal := s.checkAddressee(now, request.GetAddressee(nameIndex), s.Epochs.Active.Snapshot.ID(index)); refusal != nil {
			return refusal
		}
	}
	return nil
}

// checkAddressee refuses named if resolved, the account that it names in the active epoch, may not be the one that
// its client means. Only an ID identifies a recipient: one that matches is safe whatever a later epoch does to the handle.
func (s *submitter) checkAddressee(now clock.Instant, named message.Addressee, resolved identity.AccountID) *message.Refusal {
	if named.ExpectedID == resolved {
		return nil
	}
	if refusal := s.Epochs.CheckAccountName(now, named.To); refusal != nil {
		s.Counters.RefusedNotReady.Increment()
		return cmp.Or(s.admission.CheckAdmission(now), refusal)
	}
	if named.ExpectedID == (identity.AccountID{}) {
		return nil
	}
	s.Counters.RefusedInvalid.Increment()
	return s.Epochs.RefuseUnlisted(message.Refuse(message.CodeRecipientChanged,
		"%.80q names account %s in epoch %d, expected to_id %s", named.To, resolved, s.Epochs.Active.Number, named.ExpectedID))
}

// encodeSubmission returns a message's ID and encoded content. The first half of the ID depends
// only on the sender and the idempotency key, so one index finds a message by either. Four bytes
// follow that add the recipient's ID and the content, and four that add its handle and the content.
func (s *submitter) encodeSubmission(sender *core.Account, recipient identity.AccountID, handle string, request *message.Submission) (id message.ID, content []byte) {
	if request.IdempotencyKey == "" {
		s.Buffers.Content = protocol.AppendContent(s.Buffers.Content[:0], &request.Content)
		return s.drawRandomID(), s.Buffers.Content
	}
	id = s.DeriveKeyPrefix(sender, request.IdempotencyKey)
	contentStart := len(s.Buffers.Content) + len(recipient)
	s.Buffers.Content = protocol.AppendContent(append(s.Buffers.Content, recipient[:]...), &request.Content)
	digest := sha256.Sum256(s.Buffers.Content)
	copy(id[history.KeyPrefixSize:protocol.StableIDSize], digest[:])
	hashed := s.Buffers.Content
	s.Buffers.Content = wire.AppendBytes(hashed, handle)
	digest = sha256.Sum256(s.Buffers.Content[contentStart:])
	copy(id[protocol.StableIDSize:], digest[:])
	return id, hashed[contentStart:]
}

// encodeListSubmission is encodeSubmission for a request with Addressees. The content has the recipients' IDs, and the last
// four bytes of the ID have their names in place of those. If only some names have an ExpectedID, a repetition after a
// rename cannot be checked against the IDs, so those bytes cover each ExpectedID too.
func (s *submitter) encodeListSubmission(sender *core.Account, recipients message.RecipientList, request *message.Submission) (id message.ID, content []byte) {
	listed := request.Content
	listed.Recipients = recipients
	if request.IdempotencyKey == "" {
		s.Buffers.Content = protocol.AppendContent(s.Buffers.Content[:0], &listed)
		return s.drawRandomID(), s.Buffers.Content
	}
	id = s.DeriveKeyPrefix(sender, request.IdempotencyKey)
	contentStart := len(s.Buffers.Content)
	hashed := protocol.AppendContent(s.Buffers.Content, &listed)
	digest := sha256.Sum256(hashed)
	copy(id[history.KeyPrefixSize:protocol.StableIDSize], digest[:])
	s.Buffers.Content = append(hashed, byte(len(request.Addressees)))
	expectedCount := countExpectedIDs(request)
	for _, named := range request.Addressees {
		if s.Buffers.Content = wire.AppendBytes(s.Buffers.Content, named.To); 0 < expectedCount && expectedCount < len(request.Addressees) {
			s.Buffers.Content = append(s.Buffers.Content, named.ExpectedID[:]...)
		}
	}
	s.Buffers.Content = protocol.AppendContent(s.Buffers.Content, &request.Content)
	digest = sha256.Sum256(s.Buffers.Content[len(hashed):])
	copy(id[protocol.StableIDSize:], digest[:])
	return id, hashed[contentStart:]
}

func countExpectedIDs(request *message.Submission) (count int) {
	for _, named := range request.Addressees {
		if named.ExpectedID != (identity.AccountID{}) {
			count++
		}
	}
	return count
}

func (s *submitter) drawRandomID() (id message.ID) {
	binary.LittleEndian.PutUint64(id[:], s.Random.Uint64())
	binary.LittleEndian.PutUint64(id[8:], s.Random.Uint64())
	return id
}
