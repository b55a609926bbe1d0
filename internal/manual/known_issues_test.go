package manual

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// A row of the known issues ends with the name of its test.
	knownIssueRow = regexp.MustCompile("(?m)\\| `([\\w-]+)` \\|$")
	// The comment of a Go test that is an expected failure starts with this sentence.
	expectedGoFailure       = regexp.MustCompile(`(?m)^// This is an expected failure.*\n(?://.*\n)*func (Test\w+)`)
	expectedScenarioFailure = regexp.MustCompile(`(?m)^# scenario: expected-failure`)
)

func listExpectedFailures(t *testing.T) (names []string) {
	t.Helper()
	for _, name := range listFiles(t, repository, ".") {
		switch {
		case strings.HasSuffix(name, "_test.go"):
			for _, match := range expectedGoFailure.FindAllSubmatch(readFile(t, repository, name), -1) {
				names = append(names, string(match[1]))
			}
		case path.Dir(name) == "scenarios" && expectedScenarioFailure.Match(readFile(t, repository, name)):
			names = append(names, path.Base(name))
		}
	}
	return names
}

func TestKnownIssuesAreTheExpectedFailures(t *testing.T) {
	const pageName = "docs/known-issues.md"
	expected := listExpectedFailures(t)
	var listed []string
	for _, match := range knownIssueRow.FindAllSubmatch(readFile(t, repository, pageName), -1) {
		listed = append(listed, string(match[1]))
	}
	for _, name := range expected {
		if !slices.Contains(listed, name) {
			t.Errorf("%s is an expected failure, but has no row in %s", name, pageName)
		}
	}
	for _, name := range listed {
		if !slices.Contains(expected, name) {
			t.Errorf("%s lists %s, which is not an expected failure", pageName, name)
		}
	}
}
