package problem

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func readFiles(t *testing.T, patterns ...string) string {
	var text strings.Builder
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(pattern) // fails only for a malformed pattern
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			text.Write(content)
		}
	}
	return text.String()
}

func TestEveryCodeIsInTheManualAndAlertsUseOnlyThose(t *testing.T) {
	source, manual := readFiles(t, "problem.go"), readFiles(t, "../../docs/*.md", "../../docs/*/*.md")
	codes := regexp.MustCompile(`Code = "(\w+)"`).FindAllStringSubmatch(source, -1)
	selectors := regexp.MustCompile(`code[=!]~"([^"]+)"`).FindAllStringSubmatch(readFiles(t, "../../packaging/alerts.yml"), -1)
	if len(codes) == 0 || len(selectors) == 0 {
		t.Fatalf("found %d codes and %d selectors, expected some of each", len(codes), len(selectors))
	}
	for _, code := range codes {
		if !strings.Contains(manual, "`"+code[1]+"`") {
			t.Errorf("the manual does not explain the code %s", code[1])
		}
	}
	for _, selector := range selectors {
		for code := range strings.SplitSeq(selector[1], "|") {
			if !strings.Contains(source, `"`+code+`"`) {
				t.Errorf("an alert uses the unknown code %s", code)
			}
		}
	}
}
