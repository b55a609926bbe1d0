package manual

import (
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// fileSet is a set of files within which every relative link must resolve.
type fileSet struct {
	exists map[string]bool // files and their directories
	pages  map[string]page
}

func loadFileSet(t *testing.T, tree fs.FS, roots ...string) fileSet {
	t.Helper()
	set := fileSet{exists: map[string]bool{}, pages: map[string]page{}}
	for _, name := range listFiles(t, tree, roots...) {
		for parent := name; parent != "."; parent = path.Dir(parent) {
			set.exists[parent] = true
		}
		if path.Ext(name) == ".md" {
			set.pages[name] = parsePage(readFile(t, tree, name))
		}
	}
	return set
}

// checkLink returns an error unless link, in the file source, names a file of the set and one of its headings. External links are not fetched.
func (s fileSet) checkLink(source, link string) error {
	destination, err := url.Parse(link)
	if err != nil || destination.IsAbs() {
		return err
	}
	target := source
	if destination.Path != "" {
		target = path.Join(path.Dir(source), destination.Path)
	}
	if !s.exists[target] {
		return fmt.Errorf("no file %s", target)
	}
	if destination.Fragment != "" && !s.pages[target].anchors[destination.Fragment] {
		return fmt.Errorf("no heading #%s in %s", destination.Fragment, target)
	}
	return nil
}

func (s fileSet) listBrokenLinks() []string {
	var problems []string
	for name, page := range s.pages {
		for _, link := range page.links {
			if err := s.checkLink(name, link); err != nil {
				problems = append(problems, fmt.Sprintf("%s: %v", name, err))
			}
		}
	}
	slices.Sort(problems)
	return problems
}

func TestLinksResolveInRepository(t *testing.T) {
	for _, problem := range loadFileSet(t, repository, ".").listBrokenLinks() {
		t.Error(problem)
	}
}

// packaging/build copies the paths in packaging/manual.txt, so the manual can link only to those. Name any other file in a code span.
func TestLinksResolveInReleaseArchive(t *testing.T) {
	roots := strings.Fields(string(readFile(t, repository, "packaging/manual.txt")))
	for _, problem := range loadFileSet(t, repository, roots...).listBrokenLinks() {
		t.Error(problem)
	}
}

var pageMention = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?`)

// Comments, error messages, scripts, the console and the OpenAPI file name pages by their path from the repository's root.
func TestMentionedPagesExist(t *testing.T) {
	set := loadFileSet(t, repository, ".")
	for _, name := range listFiles(t, repository, ".") {
		if path.Ext(name) == ".md" {
			continue
		}
		for _, mention := range pageMention.FindAllString(string(readFile(t, repository, name)), -1) {
			if err := set.checkLink(".", mention); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func TestCheckerReportsExactlyTheBrokenLinks(t *testing.T) {
	tree := fstest.MapFS{
		"guide/a.md": {Data: []byte("# The `max_bytes` limit, again?\n## Twice\n## Twice\n" +
			"[1](#the-max_bytes-limit-again) [2](#twice-1) [3](../guide) [4](https://example.com/x) `[5](code.md)`\n\n" +
			"| a |\n|---|\n| [6](#twice-2) |\n\n![7](missing.png) [8](../unpackaged.md)\n")},
		"unpackaged.md": {},
	}
	expected := []string{
		"guide/a.md: no file guide/missing.png",
		"guide/a.md: no file unpackaged.md",
		"guide/a.md: no heading #twice-2 in guide/a.md",
	}
	if actual := loadFileSet(t, tree, "guide").listBrokenLinks(); !slices.Equal(actual, expected) {
		t.Errorf("broken links: %q, expected %q", actual, expected)
	}
}
