package manual

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

const repositoryRoot = "../.."

var repository = os.DirFS(repositoryRoot)

// page is what the checks need of one Markdown file.
type page struct {
	anchors map[string]bool // one for each heading, as GitHub derives them
	links   []string        // destinations of links and images
}

func parsePage(source []byte) page {
	result := page{anchors: map[string]bool{}}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	_ = ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Heading:
			result.addAnchor(getPlainText(node, source))
		case *ast.Link:
			result.links = append(result.links, string(node.Destination))
		case *ast.Image:
			result.links = append(result.links, string(node.Destination))
		}
		return ast.WalkContinue, nil
	})
	return result
}

// addAnchor lowercases heading, drops its punctuation and joins its words with hyphens. A repeated heading gets a numeric suffix.
func (p page) addAnchor(heading string) {
	base := strings.Map(func(r rune) rune {
		switch {
		case r == ' ':
			return '-'
		case r == '-' || r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r):
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
	anchor := base
	for count := 1; p.anchors[anchor]; count++ {
		anchor = fmt.Sprintf("%s-%d", base, count)
	}
	p.anchors[anchor] = true
}

func getPlainText(node ast.Node, source []byte) string {
	if leaf, isText := node.(*ast.Text); isText {
		return string(leaf.Value(source))
	}
	var result strings.Builder
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		result.WriteString(getPlainText(child, source))
	}
	return result.String()
}

// listFiles returns the regular files at or below roots, without build output, test data and hidden directories other than .ci.
func listFiles(t *testing.T, tree fs.FS, roots ...string) []string {
	t.Helper()
	var names []string
	for _, root := range roots {
		err := fs.WalkDir(tree, root, func(name string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.Type().IsRegular():
				names = append(names, name)
			case entry.IsDir() && name != root && isSkippedDirectory(entry.Name()):
				return fs.SkipDir
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return names
}

func isSkippedDirectory(name string) bool {
	return name != ".ci" && strings.HasPrefix(name, ".") || slices.Contains([]string{"dist", "testdata", "__pycache__", "node_modules"}, name)
}

func readFile(t *testing.T, tree fs.FS, name string) []byte {
	t.Helper()
	content, err := fs.ReadFile(tree, name)
	if err != nil {
		t.Fatal(err)
	}
	return content
}
