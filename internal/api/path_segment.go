package api

import (
	"net/http"
	"net/url"
	"strings"
)

// "/" is a valid handle, but http.ServeMux takes the segment %2F for a trailing slash, which no wildcard matches.
// So each segment that consists of slashes has one more while the request is routed.

func consistsOfSlashes(value string) bool { return value != "" && strings.Trim(value, "/") == "" }

// padSlashSegments returns the request to route in place of r.
func padSlashSegments(r *http.Request) *http.Request {
	return editSlashSegments(r, func(segment string) string { return segment + "%2F" })
}

// unpadSlashSegments reverses padSlashSegments, for a request that is routed again.
func unpadSlashSegments(r *http.Request) *http.Request {
	return editSlashSegments(r, func(segment string) string { return strings.TrimSuffix(segment, "%2F") })
}

func editSlashSegments(r *http.Request, edit func(segment string) string) *http.Request {
	if r.URL.RawPath == "" { // an escaped slash sets it
		return r
	}
	segments := strings.Split(r.URL.EscapedPath(), "/")
	for index, segment := range segments {
		if value, _ := url.PathUnescape(segment); consistsOfSlashes(value) {
			segments[index] = edit(segment)
		}
	}
	padded := r.Clone(r.Context())
	padded.URL.RawPath = strings.Join(segments, "/")
	padded.URL.Path, _ = url.PathUnescape(padded.URL.RawPath) // EscapedPath is validly encoded
	return padded
}

// unpadHandles reverses padSlashSegments in the path values of a routed request.
func unpadHandles(r *http.Request) {
	for _, name := range []string{"account", "handle"} {
		if value := r.PathValue(name); consistsOfSlashes(value) {
			r.SetPathValue(name, value[1:])
		}
	}
}
