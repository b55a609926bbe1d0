package history

import (
	"fmt"
	"strings"
)

const (
	maxExamplesPerKind = 3
	maxExamples        = 30
)

// Violations counts broken promises.
type Violations struct {
	Lost             int `json:"lost"`              // saved, never received, and not reported as failed
	Duplicates       int `json:"duplicates"`        // receptions after the first
	Reordered        int `json:"reordered"`         // received after a later message of the same pair
	Loops            int `json:"loops"`             // attempts that visited a relay twice
	Corrupted        int `json:"corrupted"`         // received with other content or another ID
	Misdelivered     int `json:"misdelivered"`      // received by, or as from, another account
	Phantoms         int `json:"phantoms"`          // received but never sent
	RefusedDelivered int `json:"refused_delivered"` // saved or received despite a definite refusal
	FalseDelivered   int `json:"false_delivered"`   // reported as delivered, never received; also in Lost
	FalseNo          int `json:"false_no"`          // received despite a notice with delivery "no"
	LateNotices      int `json:"late_notices"`      // neither received nor reported within NoticeDeadline
	MissingNotices   int `json:"missing_notices"`   // received, but the sender never got a notice
	WrongEpoch       int `json:"wrong_epoch"`       // received in another epoch than it was saved in

	Examples []string `json:"violation_examples,omitempty"`
}

type namedCount struct {
	name  string
	count *int
}

func (v *Violations) listCounts() []namedCount {
	return []namedCount{
		{"lost", &v.Lost}, {"duplicates", &v.Duplicates}, {"reordered", &v.Reordered}, {"loops", &v.Loops},
		{"corrupted", &v.Corrupted}, {"misdelivered", &v.Misdelivered}, {"phantoms", &v.Phantoms},
		{"refused_delivered", &v.RefusedDelivered}, {"false_delivered", &v.FalseDelivered}, {"false_no", &v.FalseNo},
		{"late_notices", &v.LateNotices}, {"missing_notices", &v.MissingNotices}, {"wrong_epoch", &v.WrongEpoch},
	}
}

// add increments count, which is a field of v, and keeps the first few descriptions.
func (v *Violations) add(count *int, format string, arguments ...any) {
	*count++
	if *count <= maxExamplesPerKind && len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (v *Violations) merge(other *Violations) {
	counts := v.listCounts()
	for index, named := range other.listCounts() {
		*counts[index].count += *named.count
	}
	v.Examples = append(v.Examples, other.Examples...)
	v.Examples = v.Examples[:min(len(v.Examples), maxExamples)]
}

// Err returns an error that lists the broken promises, or nil if there are none.
func (v *Violations) Err() error {
	var broken []string
	for _, named := range v.listCounts() {
		if *named.count != 0 {
			broken = append(broken, fmt.Sprintf("%s=%d", named.name, *named.count))
		}
	}
	if len(broken) == 0 {
		return nil
	}
	return fmt.Errorf("broken promises: %s", strings.Join(append([]string{strings.Join(broken, " ")}, v.Examples...), "\n  "))
}
