package manual

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/internal/command"
	"mosaiccommons.example/hypermesh/internal/relay"
)

func TestEveryLimitIsInItsSection(t *testing.T) {
	limits, err := relay.ParseLimits(nil)
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := json.Marshal(limits)
	if err != nil {
		t.Fatal(err)
	}
	var sections map[string]map[string]any
	if err := json.Unmarshal(encoded, &sections); err != nil {
		t.Fatal(err)
	}
	settings := string(readFile(t, repository, "docs/reference/settings.md"))
	for section, members := range sections {
		_, rest, _ := strings.Cut(settings, "\n### "+section+"\n")
		body, _, _ := strings.Cut(rest, "\n#")
		for name := range members {
			if !strings.Contains(body, "`"+name+"`") {
				t.Errorf("the settings do not list %s in the section %s", name, section)
			}
		}
	}
}

func TestEveryCommandIsListed(t *testing.T) {
	commands := readFile(t, repository, "docs/reference/commands.md")
	var check func(*cobra.Command)
	check = func(parent *cobra.Command) {
		for _, child := range parent.Commands() {
			name := strings.TrimPrefix(child.CommandPath(), "hypermesh ")
			if child.IsAvailableCommand() && !regexp.MustCompile("`"+name+"[ `]").Match(commands) {
				t.Errorf("the reference does not list the command %q", name)
			}
			check(child)
		}
	}
	check(command.NewRoot())
}
