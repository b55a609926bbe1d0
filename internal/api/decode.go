package api

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"
	"unicode/utf8"
	"unsafe"

	fastjson "github.com/segmentio/encoding/json"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

const (
	maxRequestSize = ndjson.MaxLineSize
	// maxHandleSize bounds the handles that a stream retains or repeats in errors.
	maxHandleSize = 512
	// absentBody marks a request without a "body" member. It is not UTF-8, so no request contains it.
	absentBody = "\xff"
)

// decodeJSON decodes one object strictly. Strings in value alias text.
func decodeJSON(text []byte, value any) error {
	err := parseJSON(text, value)
	if _, isRefusal := errors.AsType[*message.Refusal](err); err == nil || isRefusal {
		return err
	}
	return describeJSONError(text, value, err)
}

var errTrailingText = errors.New("text follows the JSON value")

// parseJSON is decodeJSON, but an error that is no refusal must not reach a client.
func parseJSON(text []byte, value any) error {
	if !utf8.Valid(text) {
		return message.Refuse(message.CodeInvalid, "the request is not valid UTF-8; send binary data as body_base64")
	}
	if !ndjson.IsShallow(text) {
		return message.Refuse(message.CodeInvalid, "invalid JSON: arrays and objects are nested more than %d levels deep", ndjson.MaxDepth)
	}
	const flags = fastjson.DontCopyString | fastjson.DisallowUnknownFields | fastjson.DontMatchCaseInsensitiveStructFields
	if rest, err := fastjson.Parse(text, value, flags); err != nil || len(rest) > 0 {
		return cmp.Or(err, errTrailingText)
	}
	if hasUnpairedSurrogate(text) {
		return message.Refuse(message.CodeInvalid, `the request has a \u escape of an unpaired UTF-16 surrogate`)
	}
	return nil
}

// describeJSONError decodes text again with the standard library, whose errors name the offset or
// member. Those of the fast decoder quote the input, which can contain a token.
func describeJSONError(text []byte, value any, fastError error) error {
	err := json.Unmarshal(text, value)
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return message.Refuse(message.CodeInvalid, "invalid JSON at byte %d: %v", syntaxError.Offset, err)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && typeError.Field != "" {
		name := typeError.Field[strings.LastIndexByte(typeError.Field, '.')+1:]
		return message.Refuse(message.CodeInvalid, "field %q cannot be a JSON %.40s", name, typeError.Value)
	}
	if _, ok := errors.AsType[base64.CorruptInputError](err); ok {
		return message.Refuse(message.CodeInvalid, "body_base64 is not padded standard base64: %v", err)
	}
	if _, ok := errors.AsType[*time.ParseError](err); ok || err != nil && strings.HasPrefix(err.Error(), "Time.UnmarshalJSON") {
		return message.Refuse(message.CodeInvalid, `a time must be a string in RFC 3339 with a zone, such as "2030-01-02T15:04:05.5Z"`)
	}
	if fastError != nil {
		if name, found := strings.CutPrefix(fastError.Error(), "json: unknown field "); found {
			return message.Refuse(message.CodeInvalid, "unknown field %.80s", name)
		}
	}
	return message.Refuse(message.CodeInvalid, "the request must be one JSON object")
}

// hasUnpairedSurrogate reports whether valid JSON has an escape that decoding would replace with U+FFFD.
func hasUnpairedSurrogate(text []byte) bool {
	for {
		index := bytes.IndexByte(text, '\\')
		if index < 0 || index+2 > len(text) {
			return false
		}
		text = text[index:]
		if unit := parseUnicodeEscape(text); utf16.IsSurrogate(unit) {
			text = text[len(`\uXXXX`):]
			if utf16.DecodeRune(unit, parseUnicodeEscape(text)) == utf8.RuneError {
				return true
			}
		}
		text = text[2:]
	}
}

// parseUnicodeEscape returns the code unit of the \u escape that starts text, or 0.
func parseUnicodeEscape(text []byte) rune {
	if len(text) < len(`\uXXXX`) || text[0] != '\\' || text[1] != 'u' {
		return 0
	}
	unit, _ := strconv.ParseUint(string(text[2:6]), 16, 16)
	return rune(unit)
}

var errIncompleteBody = message.Refuse(message.CodeInvalid, "the request body is incomplete")

// minProgressSize is how much of a request body restarts requestTimeout.
const minProgressSize = 32 << 10

// progressingBody lets a large body take as long as a slow uplink needs.
type progressingBody struct {
	source       io.Reader
	response     http.ResponseWriter
	receivedSize int // since the deadlines were last set
}

func (b *progressingBody) Read(buffer []byte) (int, error) {
	if b.receivedSize >= minProgressSize {
		b.receivedSize = 0
		extendDeadlines(b.response, requestTimeout)
	}
	size, err := b.source.Read(buffer)
	b.receivedSize += size
	return size, err
}

func readBody(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	body, err := io.ReadAll(&progressingBody{source: http.MaxBytesReader(w, r.Body, limit), response: w})
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, message.Refuse(message.CodeTooLarge, "the request exceeds the limit of %d bytes", limit)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(headerTimeout)) // it has passed too, or is about to
		return nil, message.RefuseTemporarily(message.CodeNotReady, "timeout: neither the end of the request body nor %d more bytes arrived within %v", minProgressSize, requestTimeout)
	} else if err != nil {
		return nil, errIncompleteBody
	}
	return body, nil
}

func decodeRequest[T any](w http.ResponseWriter, r *http.Request, limit int64) (value T, err error) {
	body, err := readBody(w, r, limit)
	if err == nil {
		err = decodeJSON(body, &value)
	}
	return value, err
}

// decodeSubmission decodes text into request, of which decoded is the message part, and converts
// that part. The submission aliases text and must not be modified.
func decodeSubmission(text []byte, request any, decoded *client.Message, submission *message.Submission) error {
	if err := decodeSend(text, request, decoded); err != nil {
		return err
	}
	return convertMessage(decoded, submission)
}

// convertMessage takes a result of decodeSend.
func convertMessage(decoded *client.Message, submission *message.Submission) error {
	*submission = message.Submission{IdempotencyKey: decoded.IdempotencyKey, AutoRetry: decoded.AutoRetry, IsEphemeral: decoded.Ephemeral}
	submission.ContentType, submission.Thread = decoded.ContentType, decoded.Thread
	if err := convertAddressees(decoded, submission); err != nil {
		return err
	}
	switch {
	case decoded.BinaryBody == nil && decoded.Body != absentBody:
		submission.Body = unsafe.Slice(unsafe.StringData(decoded.Body), len(decoded.Body))
	case decoded.BinaryBody != nil && (decoded.Body == absentBody || decoded.Body == ""):
		submission.Body, submission.Binary = decoded.BinaryBody, true
	default:
		return message.Refuse(message.CodeInvalid, `the message must have exactly one of the fields "body" and "body_base64"`)
	}
	if decoded.ReplyTo != "" {
		if err := submission.ReplyTo.UnmarshalText([]byte(decoded.ReplyTo)); err != nil {
			return message.Refuse(message.CodeInvalid, "reply_to: %v", err)
		}
	}
	return nil
}

// checkAcceptBy refuses a send whose client has stopped waiting for it. The sends of a relay's pause would otherwise
// all precede the new ones. It calls readClock only for a send with that field.
func checkAcceptBy(decoded *client.Message, readClock func() time.Time) error {
	if decoded.AcceptBy == nil {
		return nil
	}
	if now := readClock(); now.After(*decoded.AcceptBy) {
		return message.Refuse(codeSendExpired, "the relay read this send %v after its accept_by, at %s on its clock",
			now.Sub(*decoded.AcceptBy).Round(time.Millisecond), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// checkQuery refuses what url.URL.Query would silently drop or choose between.
func checkQuery(rawQuery string) error {
	if rawQuery == "" {
		return nil
	}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return message.Refuse(message.CodeInvalid, "the query is malformed: %.100v", err)
	}
	for name, values := range query {
		if len(values) > 1 {
			return message.Refuse(message.CodeInvalid, "the query has the parameter %.40q %d times, expected once", name, len(values))
		}
	}
	return nil
}

// parseFlag returns the boolean query parameter with that name, which is false by default.
func parseFlag(query url.Values, name string) (bool, error) {
	text := query.Get(name)
	if text != "" && text != "true" && text != "false" {
		return false, message.Refuse(message.CodeInvalid, `%s is %.40q, expected "true" or "false"`, name, text)
	}
	return text == "true", nil
}

// parseLimit returns the query parameter "limit", capped at maximum.
func parseLimit(query url.Values, defaultLimit, maximum int) (int, error) {
	text := query.Get("limit")
	if text == "" {
		return defaultLimit, nil
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 {
		return 0, message.Refuse(message.CodeInvalid, "limit is %.40q, expected a positive integer", text)
	}
	return min(limit, maximum), nil
}
