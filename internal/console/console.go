// Package console embeds the web console: static files that use only the public HTTP API.
package console

import (
	"cmp"
	"embed"
	"net/http"
	"strings"
)

// Path is the URL path of the console.
const Path = "/console/"

// contentSecurityPolicy allows only the console's own files, and makes the browser reject every
// assignment of a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var assets embed.FS

// ServeAsset serves the requests below Path.
func ServeAsset(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("Referrer-Policy", "same-origin")
	http.ServeFileFS(w, r, assets, "assets/"+cmp.Or(strings.TrimPrefix(r.URL.Path, Path), "index.html"))
}
