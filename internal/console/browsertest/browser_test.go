package browsertest

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

type parameters map[string]any

// browser is the newest tab of headless Chromium, driven by the DevTools protocol over a pipe.
// An uncaught exception or a violation of the content security policy fails the test.
type browser struct {
	t         *testing.T
	commands  *os.File
	replies   *bufio.Reader
	sessionID string
	lastID    int
	isLoaded  bool // see loadPage
}

func startBrowser(t *testing.T, url string) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("this test needs a browser, and chromium is not on PATH")
	}
	commandReader, commandWriter, err := os.Pipe()
	apitest.RequireNoError(t, err)
	defer commandReader.Close()
	replyReader, replyWriter, err := os.Pipe()
	apitest.RequireNoError(t, err)
	defer replyWriter.Close()
	process := exec.Command(path, "--headless", "--remote-debugging-pipe", "--user-data-dir="+t.TempDir(), "--no-first-run", "--disable-gpu",
		"--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--ignore-certificate-errors", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	if os.Geteuid() == 0 {
		process.Args = append(process.Args, "--no-sandbox") // Chromium does not start as root otherwise
	}
	process.ExtraFiles, process.SysProcAttr = []*os.File{commandReader, replyWriter}, &syscall.SysProcAttr{Setpgid: true}
	process.Stderr = io.Discard // Wait then also waits for the browser's children, which share the pipe and write to its directory
	apitest.RequireNoError(t, process.Start())
	t.Cleanup(func() {
		_, _ = syscall.Kill(-process.Process.Pid, syscall.SIGKILL), process.Wait()
		commandWriter.Close()
		replyReader.Close()
	})
	apitest.RequireNoError(t, replyReader.SetReadDeadline(time.Now().Add(5*time.Minute)))

	b := &browser{t: t, commands: commandWriter, replies: bufio.NewReader(replyReader)}
	b.openTab(url)
	return b
}

// openTab leaves the current tab open. Later calls go to the new one.
func (b *browser) openTab(url string) {
	b.sessionID = ""
	targetID := b.callMethod("Target.createTarget", parameters{"url": "about:blank"}).TargetID
	b.sessionID = b.callMethod("Target.attachToTarget", parameters{"targetId": targetID, "flatten": true}).SessionID
	b.callMethod("Runtime.enable", nil)
	b.callMethod("Log.enable", nil)
	b.setViewport(1440, 860)
	b.waitForExpression(`document.readyState === "complete"`) // so that the next load event is not that of about:blank
	b.callMethod("Page.enable", nil)
	b.loadPage("Page.navigate", parameters{"url": url})
	b.waitForExpression(`location.protocol.startsWith("http") && document.readyState === "complete"`)
}

// methodResult is the union of the results that the tests use.
type methodResult struct {
	TargetID, SessionID string
	Data                []byte
	Result              struct{ Value any }
	ExceptionDetails    any
}

func (b *browser) callMethod(method string, arguments parameters) methodResult {
	b.t.Helper()
	b.lastID++
	request := parameters{"id": b.lastID, "method": method, "params": arguments}
	if b.sessionID != "" {
		request["sessionId"] = b.sessionID
	}
	encoded, _ := json.Marshal(request)
	_, err := b.commands.Write(append(encoded, 0))
	apitest.RequireNoError(b.t, err)
	for {
		if id, result := b.readReply(method, arguments); id == b.lastID {
			return result
		}
	}
}

// readReply reads one reply, or one event, whose id is 0. method and arguments describe the latest call.
func (b *browser) readReply(method string, arguments parameters) (id int, result methodResult) {
	b.t.Helper()
	var reply struct {
		ID     int
		Method string
		Params struct{ Entry struct{ Source string } }
		Result methodResult
		Error  any
	}
	encoded, err := b.replies.ReadBytes(0)
	apitest.RequireNoError(b.t, err)
	apitest.RequireNoError(b.t, json.Unmarshal(encoded[:len(encoded)-1], &reply))
	if reply.Error != nil || reply.Result.ExceptionDetails != nil || reply.Method == "Runtime.exceptionThrown" || reply.Params.Entry.Source == "security" {
		b.t.Fatalf("during %s %v: %s", method, arguments, encoded)
	}
	b.isLoaded = b.isLoaded || reply.Method == "Page.loadEventFired"
	return reply.ID, reply.Result
}

func (b *browser) setViewport(width, height int) {
	b.callMethod("Emulation.setDeviceMetricsOverride", parameters{"width": width, "height": height, "deviceScaleFactor": 1.5, "mobile": false})
}

func (b *browser) evaluateExpression(format string, arguments ...any) any {
	b.t.Helper()
	return b.callMethod("Runtime.evaluate", parameters{"expression": fmt.Sprintf(format, arguments...)}).Result.Value
}

func (b *browser) waitForExpression(expression string) {
	b.t.Helper()
	apitest.WaitUntil(b.t, expression, func() bool { return b.evaluateExpression("Boolean(%s)", expression) == true })
}

// waitForText waits until a visible element that matches selector contains text.
func (b *browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitForExpression(fmt.Sprintf(`[...document.querySelectorAll(%q)].some((element) => element.checkVisibility() && element.textContent.includes(%q))`, selector, text))
}

func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.waitForText(selector, "")
	b.evaluateExpression(`document.querySelector(%q).click()`, selector)
}

// submitForm types values into the fields of a form, in order, and presses Enter.
func (b *browser) submitForm(selector string, values ...string) {
	b.t.Helper()
	b.waitForText(selector+":not(:has(:disabled))", "")
	for index, value := range values {
		b.evaluateExpression(`{ const field = document.querySelector(%q).elements[%d]; field.focus(); field.select(); }`, selector, index)
		b.callMethod("Input.insertText", parameters{"text": value})
	}
	b.typeKeys("\n")
}

// typeKeys presses one key for each character in the focused element, and Enter for a line break.
func (b *browser) typeKeys(text string) {
	b.t.Helper()
	for _, character := range text {
		event := parameters{"type": "keyDown", "key": string(character), "text": string(character)}
		if character == '\n' {
			event["key"], event["text"], event["windowsVirtualKeyCode"] = "Enter", "\r", 13
		}
		b.callMethod("Input.dispatchKeyEvent", event)
	}
}

// reloadPage first waits until the page has no unsent message, for which the browser would show a dialog instead.
func (b *browser) reloadPage() {
	b.t.Helper()
	b.waitForExpression(`dispatchEvent(new Event("beforeunload", {cancelable: true}))`)
	b.evaluateExpression(`window.fetch = () => new Promise(() => {})`) // blocked URLs may not apply to the old page during the navigation
	b.loadPage("Page.reload", nil)
}

// loadPage calls a method that navigates, and waits for the load event. An evaluation before it can be aborted.
func (b *browser) loadPage(method string, arguments parameters) {
	b.t.Helper()
	b.isLoaded = false
	b.callMethod(method, arguments)
	for !b.isLoaded {
		b.readReply(method, arguments)
	}
}

func (b *browser) expectValue(expression string, expected any) {
	b.t.Helper()
	if actual := b.evaluateExpression("%s", expression); actual != expected {
		b.t.Errorf("%s is %#v, expected %#v", expression, actual, expected)
	}
}

func (b *browser) saveScreenshot(path string) {
	apitest.RequireNoError(b.t, os.WriteFile(path, b.callMethod("Page.captureScreenshot", nil).Data, 0o644))
}
