package importer

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/identity"
)

func deriveKey(number byte) *identity.PrivateKey {
	return identity.NewPrivateKey(identity.Seed{number})
}

// formatRow returns account a's row for a key that replaces others. Lower key numbers have later dates.
func formatRow(submitted string, key byte, replaced ...byte) string {
	var replacedKeys []identity.PublicKey
	for _, number := range replaced {
		replacedKeys = append(replacedKeys, deriveKey(number).Public())
	}
	record := enrolment.SignSuccessor(identity.DeriveAccountID("a"), deriveKey(key), replacedKeys, time.Unix(1<<35>>key, 0))
	return "a," + record.String() + "," + submitted + "\n"
}

func TestCurrentKeyDependsOnNoRelayClockOrRowOrder(t *testing.T) {
	const ambiguous = 0
	for name, test := range map[string]struct {
		lastColumn string
		rows       []string
		expected   byte
	}{
		"one key twice":       {"note", []string{formatRow("", 1), formatRow("", 1), "deleted,record\n"}, 1},
		"succession":          {"note", []string{formatRow("", 1), formatRow("", 2, 1), formatRow("", 3, 2)}, 3},
		"unsubmitted link":    {"note", []string{formatRow("", 1), formatRow("", 3, 1, 2)}, 3},
		"unrelated keys":      {"note", []string{formatRow("", 1), formatRow("", 2)}, ambiguous},
		"two successors":      {"note", []string{formatRow("", 1), formatRow("", 2, 1), formatRow("", 3, 1)}, ambiguous},
		"return to a key":     {"note", []string{formatRow("", 1), formatRow("", 2, 1), formatRow("", 1, 2)}, ambiguous},
		"serial numbers":      {"submitted", []string{formatRow("9", 2, 1), formatRow("10", 1)}, 1},
		"times":               {"submitted_at", []string{formatRow("2027-01-01 12:00:00.5+02", 1), formatRow("2027-01-01T11:00:00Z", 2)}, 2},
		"equal times":         {"submitted", []string{formatRow("5", 1), formatRow("5", 2)}, ambiguous},
		"equal, and replaced": {"submitted", []string{formatRow("5", 1), formatRow("5", 2, 1)}, 2},
	} {
		for range 2 {
			slices.Reverse(test.rows)
			files := input{follows: "a,b\n", enrolments: "account,enrolment," + test.lastColumn + "\n" + strings.Join(test.rows, "")}
			snapshot, err := Import(t.Context(), files.writeStrict(t))
			if test.expected == ambiguous {
				if err == nil || !strings.Contains(err.Error(), `account "a" has records for several keys`) {
					t.Errorf("%s: got error %v, expected a refusal", name, err)
				}
			} else if err != nil || findAccount(t, snapshot, "a").PublicKey != deriveKey(test.expected).Public() {
				t.Errorf("%s: key %d is not current; error %v", name, test.expected, err)
			}
		}
	}
}

func TestZonelessSubmittedNeedsAFixedOffset(t *testing.T) {
	rows := formatRow("2027-10-31 02:10:00", 1) + formatRow("2027-10-31 01:40:00Z", 3)
	options := input{follows: "a,b\n", enrolments: "account,enrolment,submitted\n" + rows}.writeFiles(t)
	for offset, expectedKey := range map[string]byte{"+00:00": 1, "UTC": 1, "+01": 3} {
		options.SubmittedOffset = offset
		if snapshot, err := Import(t.Context(), options); err != nil || findAccount(t, snapshot, "a").PublicKey != deriveKey(expectedKey).Public() {
			t.Errorf("offset %q: key %d is not current; error %v", offset, expectedKey, err)
		}
	}
	for offset, expectedText := range map[string]string{"": `line 2: submitted "2027-10-31 02:10:00" has no zone`, "Europe/Paris": "fixed offset"} {
		options.SubmittedOffset = offset
		if _, err := Import(t.Context(), options); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("offset %q: got error %v, expected %q", offset, err, expectedText)
		}
	}
}

func TestEverySpellingOfATimeGivesItsInstant(t *testing.T) {
	layouts := []string{
		time.RFC3339Nano, "2006-01-02T15:04:05.000-0700", "2006-01-02 15:04:05.000000-07:00", "2006-01-02 15:04:05.999 -0700",
		"2006-01-02 15:04:05.0000000 -07:00", "2006-01-02 15:04:05.999999999 -0700 MST", "2006-01-02t15:04:05,000Z07:00",
		"2006-01-02T15:04:05.000-07:00[Europe/Paris]",
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		zone := time.FixedZone([]string{"", "CET"}[random.IntN(2)], (random.IntN(105)-48)*15*60)
		instant := time.UnixMilli(random.Int64N(1 << 42)).In(zone)
		spellings := []string{instant.UTC().Format("2006-01-02 15:04:05.000 UTC"), instant.UTC().Format("2006-01-02T15:04:05.000-0700")}
		for _, layout := range layouts {
			spellings = append(spellings, instant.Format(layout))
		}
		for _, text := range spellings {
			if value, err := parseSubmitted(text, "+05:00"); value != instant.UnixMicro() {
				t.Fatalf("%q is read as %v with error %v, expected %v", text, time.UnixMicro(value).In(zone), err, instant)
			}
		}
	}
	for _, text := range []string{"2027-01-31 12:00:00 IST", "2027-01-31 02:00:00 PM", "2027-02-30 12:00:00Z", "2027-01-31 12:00:00+2500", "2027-01-31", "01/02/2027 12:00Z"} {
		if _, err := parseSubmitted(text, "+00:00"); err == nil {
			t.Errorf("%q is accepted", text)
		}
	}
}

// Read as microseconds, a Unix time in seconds would precede every time that is written out.
func TestIntegerAndTimeOfOneAccountAreNotCompared(t *testing.T) {
	rows := formatRow("2027-01-04T09:30:00Z", 1) + formatRow("1805565731", 3)
	options := input{follows: "a,b\n", enrolments: "account,enrolment,submitted\n" + rows}.writeFiles(t)
	if _, err := Import(t.Context(), options); err == nil || !strings.Contains(err.Error(), "an integer and a time") {
		t.Errorf("got error %v, expected one about an integer and a time", err)
	}
}

func TestUnixTimesInDifferentUnitsAreNotCompared(t *testing.T) {
	for rows, isValid := range map[string]bool{formatRow("1799000000000", 1) + formatRow("1805565731", 3): false, formatRow("999999999", 1) + formatRow("1000000000", 3): true} {
		options := input{follows: "a,b\n", enrolments: "account,enrolment,submitted\n" + rows}.writeFiles(t)
		if _, err := Import(t.Context(), options); (err == nil) != isValid || err != nil && !strings.Contains(err.Error(), "different units") {
			t.Errorf("%q: got error %v, expected it to be valid: %t", rows, err, isValid)
		}
	}
}
