package cluster

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kballard/go-shellquote"
)

// exampleAccount is an account that the guide uses.
type exampleAccount struct {
	handle string
	home   *Relay
}

// selectExamples returns the first account, in alphabetical order, of each of the first two relays
// that have any.
func (c *Cluster) selectExamples() (examples []exampleAccount) {
	for index := range c.descriptor.Relays {
		relay := &c.descriptor.Relays[index]
		if len(relay.Accounts) > 0 && len(examples) < 2 {
			handle := demoHandles[len(examples)]
			if relay.Accounts[handle] == "" {
				handle = slices.Min(slices.Collect(maps.Keys(relay.Accounts)))
			}
			examples = append(examples, exampleAccount{handle, relay})
		}
	}
	return examples
}

func (a exampleAccount) formatCurl(resource string, arguments ...string) string {
	target := a.home.APIURL + "/v1/accounts/" + url.PathEscape(a.handle) + "/" + resource
	return shellquote.Join(append([]string{"curl", target, "-H", "Authorization: Bearer " + a.home.Accounts[a.handle]}, arguments...)...)
}

// shortenPath returns path relative to the working directory, if it is inside it.
func shortenPath(path string) string {
	working, _ := os.Getwd() // on failure, Rel fails too
	if relative, err := filepath.Rel(working, path); err == nil && filepath.IsLocal(relative) {
		return relative
	}
	return path
}

// formatCommand returns a command of this program for this cluster. "go run" deletes its
// executable, so the cluster's copy stands in for it.
func (c *Cluster) formatCommand(arguments ...string) string {
	program := os.Args[0]
	if strings.Contains(program, "go-build") {
		program = shortenPath(c.Processes[0].Command[0])
	}
	if directory := shortenPath(c.options.Directory); directory != DefaultDirectory {
		arguments = append(arguments, "--dir", directory)
	}
	return shellquote.Join(append([]string{program}, arguments...)...)
}

// WriteGuide writes shell commands that send and read a message on the cluster.
func (c *Cluster) WriteGuide(output io.Writer) {
	writeSection := func(title string, lines ...string) {
		fmt.Fprintf(output, "\n%s:\n  %s\n", title, strings.Join(lines, "\n  "))
	}
	if examples := c.selectExamples(); len(examples) > 0 {
		from, to := examples[0], examples[len(examples)-1]
		body, _ := json.Marshal(map[string]string{"to": to.handle, "body": "hello from curl"})
		writeSection("Send and read a message, and see its route",
			c.formatCommand("send", "--from", from.handle, "--to", to.handle, "hello"),
			c.formatCommand("inbox", to.handle),
			c.formatCommand("trace", "--from", from.handle, "--to", to.handle))
		writeSection("The same with curl", from.formatCurl("messages", "-d", string(body)), to.formatCurl("events", "-G", "-d", "wait=10s"))
		writeSection("Web console (sign in with the handle and token above)", from.home.APIURL+"/console/")
	}
	if c.options.Shard.Count <= 1 {
		writeSection("Sign up", c.formatCommand("account", "invite"), c.formatCommand("signup", "dana", "--invite", "INVITATION"))
	}
	if index := slices.IndexFunc(c.Processes, (*Process).IsInGroup); index >= 0 {
		writeSection("See a group's leader and followers", c.formatCommand("group", "status", "--relay", strconv.Itoa(c.Processes[index].Index)))
	}
	title := "See the relays, and stop them"
	if !c.options.Detached {
		title += " (or press Ctrl-C here)"
	}
	writeSection(title, c.formatCommand("cluster", "status"), c.formatCommand("cluster", "down"))
}
