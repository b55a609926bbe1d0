package importer

import (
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
			snapshot, err := Import(t.Context(), files.writeFiles(t))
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

func TestZonelessSubmittedIsReadAsUTCWithAWarning(t *testing.T) {
	for zone, expectsWarning := range map[string]bool{"": true, "+00": false} {
		rows := formatRow("2027-10-31 02:10:00"+zone, 1) + formatRow("2027-10-31 02:40:00"+zone, 3)
		var log strings.Builder
		options := input{follows: "a,b\n", enrolments: "account,enrolment,submitted\n" + rows}.writeFiles(t)
		options.Log = &log
		snapshot, err := Import(t.Context(), options)
		if err != nil || findAccount(t, snapshot, "a").PublicKey != deriveKey(3).Public() {
			t.Errorf("zone %q: key 3 is not current; error %v", zone, err)
		}
		if strings.Contains(log.String(), "without a zone") != expectsWarning {
			t.Errorf("zone %q: got log %q, expected a warning: %t", zone, log.String(), expectsWarning)
		}
	}
}
