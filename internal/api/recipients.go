package api

import (
	"bytes"
	"encoding/hex"
	"errors"
	"iter"

	fastjson "github.com/segmentio/encoding/json"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// maxRecipientNamesSize keeps the line of an event with the largest body within ndjson.MaxLineSize. The IDs fit too.
const maxRecipientNamesSize = 12 << 10

// decodeSend is decodeJSON for a request, of which decoded is the message part. It also takes arrays in "to" and "to_id".
func decodeSend(text []byte, request any, decoded *client.Message) error {
	decoded.Body = absentBody
	err := parseJSON(text, request)
	if _, isRefusal := errors.AsType[*message.Refusal](err); err == nil || isRefusal {
		return err
	}
	if text, err = extractRecipientLists(text, decoded); err != nil {
		return err
	}
	return decodeJSON(text, request)
}

// extractRecipientLists sets the Recipients and RecipientIDs of decoded if "to" is an array, and returns a copy of text
// that has empty strings in their place. A field of two types would slow down the decoding of every message.
func extractRecipientLists(text []byte, decoded *client.Message) ([]byte, error) {
	var raw struct {
		To   fastjson.RawMessage `json:"to"`
		ToID fastjson.RawMessage `json:"to_id"`
	}
	copied := bytes.Clone(text)
	if _, err := fastjson.Parse(copied, &raw, fastjson.DontCopyRawMessage|fastjson.DontMatchCaseInsensitiveStructFields); err != nil || !bytes.HasPrefix(raw.To, []byte("[")) {
		return text, nil //nolint:nilerr // decodeJSON describes it
	}
	if decodeJSON(bytes.Clone(raw.To), &decoded.Recipients) != nil || len(decoded.Recipients) == 0 {
		return nil, message.Refuse(message.CodeInvalid, `field "to" must be a handle, or an array of 1 to %d handles`, message.MaxRecipients)
	}
	if len(raw.ToID) > 0 && decodeJSON(bytes.Clone(raw.ToID), &decoded.RecipientIDs) != nil {
		return nil, message.Refuse(message.CodeInvalid, `field "to_id" must be an array of account IDs if "to" is an array`)
	}
	for _, extracted := range [...][]byte{raw.To, raw.ToID} { // each has at least two bytes, or none
		for index := range extracted {
			extracted[index] = `"" `[min(index, 2)]
		}
	}
	return copied, nil
}

// convertAddressees sets the recipients of submission.
func convertAddressees(decoded *client.Message, submission *message.Submission) (err error) {
	switch names, ids := decoded.Recipients, decoded.RecipientIDs; {
	case len(names) == 0:
		named, err := convertAddressee(decoded.To, decoded.ToID)
		submission.To, submission.ExpectedID = named.To, named.ExpectedID
		return err
	case decoded.To != "" || decoded.ToID != "":
		return message.Refuse(message.CodeInvalid, `the request has the field "to" or "to_id" twice`)
	case len(names) > message.MaxRecipients:
		return message.Refuse(message.CodeTooLarge, "to has %d recipients, the limit is %d", len(names), message.MaxRecipients)
	case len(ids) > 0 && len(ids) != len(names):
		return message.Refuse(message.CodeInvalid, `to_id has %d elements and to has %d; use "" for a recipient without an expected ID`, len(ids), len(names))
	}
	submission.Addressees = make([]message.Addressee, len(decoded.Recipients))
	for index := 0; index < len(decoded.Recipients) && err == nil; index++ {
		expectedID := ""
		if len(decoded.RecipientIDs) > 0 {
			expectedID = decoded.RecipientIDs[index]
		}
		submission.Addressees[index], err = convertAddressee(decoded.Recipients[index], expectedID)
	}
	return err
}

func convertAddressee(name, expectedID string) (message.Addressee, error) {
	if name == "" || len(name) > maxHandleSize {
		return message.Addressee{}, message.Refuse(message.CodeInvalid, `field "to" must be the recipient's handle, or an array of handles`)
	}
	if expectedID == "" {
		return message.Addressee{To: name}, nil
	}
	id, isID := identity.ParseAccountID(expectedID)
	if !isID || id == (identity.AccountID{}) {
		return message.Addressee{}, message.Refuse(message.CodeInvalid, "to_id is %.40q, expected an account ID of 32 hexadecimal digits", expectedID)
	}
	return message.Addressee{To: name, ExpectedID: id}, nil
}

// listRecipients yields the names in the "to" of request, as far as a valid request can have them, each with its "to_id" or "".
func listRecipients(request *client.Message) iter.Seq2[string, string] {
	return func(yield func(name, expectedID string) bool) {
		if len(request.Recipients) == 0 {
			yield(request.To, request.ToID)
		}
		for index, name := range request.Recipients[:min(len(request.Recipients), message.MaxRecipients)] {
			expectedID := ""
			if index < len(request.RecipientIDs) {
				expectedID = request.RecipientIDs[index]
			}
			if !yield(name, expectedID) {
				return
			}
		}
	}
}

// appendRecipients appends the fields "recipients" and "recipient_ids", unless named is nil.
func appendRecipients(output []byte, named *message.NamedRecipients) []byte {
	if named == nil {
		return output
	}
	return append(output, named.Format(encodeRecipients)...)
}

func encodeRecipients(named *message.NamedRecipients) []byte {
	capacity := len(named.Names) * len(`,"0123456789abcdef0123456789abcdef"`)
	names, ids := make([]byte, 0, capacity), make([]byte, 0, capacity)
	for index, id := range named.IDs.All() {
		names = fastjson.AppendEscape(append(names, ','), named.Names[index], 0)
		ids = append(hex.AppendEncode(append(ids, `,"`...), id[:]), '"')
	}
	if len(names) > maxRecipientNamesSize {
		names = ids
	}
	return bytes.Join([][]byte{[]byte(`,"recipients":[`), names[1:], []byte(`],"recipient_ids":[`), ids[1:], []byte(`]`)}, nil)
}

func convertRecipients(named *message.NamedRecipients) (names, ids []string) {
	if named == nil {
		return nil, nil
	}
	for _, id := range named.IDs.All() {
		ids = append(ids, id.String())
	}
	return named.Names, ids
}
