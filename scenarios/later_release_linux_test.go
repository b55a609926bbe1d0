package scenarios

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A script with laterReleasePrefix mixes the tested programs with those of buildLaterRelease, which LATER_PROGRAMS names.
const laterReleasePrefix = "later-release-"

// laterChanges use every extension point of the wire format, as a later release might. Key 100 is an
// optional field, and key 101 a required one, which a message gets if its body starts with "required".
// They also add a version and a kind of record, which precedes each event.
var laterChanges = []struct{ path, old, new string }{
	{"delivery/record/record.go", "\tkindLimit\n", "\tKindLater\n\tkindLimit\n"},
	{"delivery/record/version.go", "LatestVersion Version = ", "LatestVersion Version = 1 + "},
	{"delivery/record/version.go", "GetVersion() Version {", "GetVersion() Version { if k == KindLater { return LatestVersion }\n"},
	{"delivery/core/eventlog.go", "import (", `import ("os"`},
	{"delivery/core/eventlog.go", "func (l *EventLog) AppendTickIfDue(now clock.Instant) {", `func (l *EventLog) AppendTickIfDue(now clock.Instant) {
		if l.CanAppend(record.KindLater) || os.Getenv("LATER_IGNORES_VERSION") != "" {
			l.Logger.Warn("appending a later record")
			l.appendEncoded(now, (&record.Record{Kind: record.KindLater}).Append(nil), false, similarityKey{})
		}`},
	{"link/feature.go", "SupportedFeatures = FeatureReplication", "SupportedFeatures = FeatureReplication | 2"},
	{"wire/extension.go", "if key.IsRequired() &&", "if key.IsRequired() && key != 101 &&"},
	{"transport/advertisement.go", "return binary.LittleEndian.AppendUint64(payload, uint64(t.offeredFeatures))",
		`return append(binary.LittleEndian.AppendUint64(payload, uint64(t.offeredFeatures)), "later"...)`},
	{"channel/port.go", "return p.sendFrame(peer, recordSend, frame)", `if len(frame) < link.MaxUnreliableFrameSize {
			frame = append([]byte{link.ExtendedFrameMarker, 3, 100, 1, 42}, frame...)
		}
		return p.sendFrame(peer, recordSend, frame)`},
	{"transport/session.go", "t.counters.opened.Increment()", `t.counters.opened.Increment()
		t.logger.Warn("negotiated", "peer", s.endpoint, "features", t.Info(s.peer).Features)
		t.Send(now, s.peer, []byte{link.ExtendedFrameMarker, 2, 101, 0, 200})
		for protocol := range byte(20) {
			t.Send(now, s.peer, []byte{protocol, 100, 0, 0})
		}`},
	{"forward/request.go", "payload: request.Payload,", "payload: request.Payload, flags: 0x80, extensions: []byte{100, 1, 42},"},
	{"delivery/protocol/message.go", "\treturn extensions\n", "\treturn extensions.Add(100, []byte{42})\n"},
	{"delivery/protocol/answer.go", "if a.Horizon != (Timestamp{}) {", `if a.Horizon == (Timestamp{}) {
			buffer[start] |= flagAnswerHasExtensions
			buffer = append(buffer, 3, 100, 1, 42)
		} else {`},
	{"delivery/protocol/content.go", "var flags byte", "flags := byte(contentHasExtensions)"},
	{"delivery/protocol/content.go", "return append(wire.AppendBytes(buffer, content.ContentType)", `key := wire.ExtensionKey(100)
		if string(content.Body[:min(8, len(content.Body))]) == "required" {
			key = 101
		}
		buffer = wire.AppendBytes(buffer, wire.Extensions(nil).Add(key, []byte{42}))
		return append(wire.AppendBytes(buffer, content.ContentType)`},
}

// buildLaterRelease builds the programs with laterChanges.
func buildLaterRelease(t *testing.T) (programDirectory string) {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, strings.ReplaceAll(name, "/", "_"))
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for _, change := range laterChanges {
		original := filepath.Join("internal", change.path)
		source, err := os.ReadFile(cmp.Or(replacements[original], filepath.Join("..", original)))
		if err != nil || strings.Count(string(source), change.old) != 1 {
			t.Fatalf("%s does not contain %q exactly once; error: %v", original, change.old, err)
		}
		replacements[original] = writeFile(original, []byte(strings.Replace(string(source), change.old, change.new, 1)))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return buildPrograms(t, "..", "-overlay", writeFile("overlay.json", overlay))
}
