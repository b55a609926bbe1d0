package api

import (
	"net/url"
	"testing"
)

func FuzzParseQuery(f *testing.F) {
	f.Add("limit=20&wait=10s&types=message,failed,message")
	f.Fuzz(func(t *testing.T, text string) {
		const defaultLimit, maxLimit = 10, 100
		query, _ := url.ParseQuery(text) // as http.Request does, it keeps the valid parameters
		if limit, err := parseLimit(query, defaultLimit, maxLimit); err == nil && (limit < 1 || limit > maxLimit) {
			t.Errorf("accepted limit %d", limit)
		}
		if wait, err := parseWait(query.Get("wait")); err == nil && (wait < 0 || wait > maxWait) {
			t.Errorf("accepted wait %v", wait)
		}
		if filter, err := parseTypeFilter(query.Get("types")); err == nil && len(filter) > len(eventTypes) {
			t.Errorf("accepted types %v", filter)
		}
	})
}
