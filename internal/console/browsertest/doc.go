// Package browsertest tests the web console and the browser example in headless Chromium, against real relay processes.
package browsertest
