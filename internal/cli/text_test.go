package cli

import "testing"

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		"plain 'é' 👩‍💻 שלום": "plain 'é' 👩‍💻 שלום",
		"\x1b[2J\r\n\t\x7f":  `\x1b[2J\r\n\t\x7f`,
		"\u009b\u202e\u2028": `\u009b\u202e\u2028`,
		"\x9b":               "\ufffd",
	} {
		if actual := EscapeText(text); actual != expected {
			t.Errorf("EscapeText(%q) is %q, expected %q", text, actual, expected)
		}
	}
}
