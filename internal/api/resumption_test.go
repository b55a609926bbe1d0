package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"
)

func TestEachEventOfATicketStreamIsFollowedByAResumptionID(t *testing.T) {
	recorder := httptest.NewRecorder()
	tickets, err := newTicketSealer(nil)
	if err != nil {
		t.Fatal(err)
	}
	writer := (&Handler{tickets: tickets}).newResumableWriter(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?ticket=t", nil))
	if _, err := io.WriteString(writer, "id: 1\ndata: a\n\nid: 2\ndata: b\n\ndata: c\n\n"); err != nil {
		t.Fatal(err)
	}
	expected := regexp.MustCompile(`^id: 1\ndata: a\n\nid: 1\|\S+\n\nid: 2\ndata: b\n\nid: 2\|\S+\n\nid: 2\ndata: c\n\nid: 2\|\S+\n\n$`)
	if output := recorder.Body.String(); !expected.MatchString(output) {
		t.Errorf("the stream is %q, expected a match of %s", output, expected)
	}
}
