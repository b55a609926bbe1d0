package ndjson

import "bytes"

// MaxDepth is the deepest nesting of arrays and objects that the API and its client decode.
// The fast decoder recurses without a limit, and a stack overflow ends the process.
const MaxDepth = 16

// Shape bounds what decoding a JSON text costs.
type Shape struct {
	Depth      int // of the most deeply nested array or object
	CommaCount int // outside strings
}

// MeasureShape accepts malformed text, and is exact up to its first error.
func MeasureShape(text []byte) (shape Shape) {
	depth, isInString := 0, false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			index++
		case isInString:
		case character == '[' || character == '{':
			depth++
			shape.Depth = max(shape.Depth, depth)
		case character == ']' || character == '}':
			depth--
		case character == ',':
			shape.CommaCount++
		}
	}
	return shape
}

// IsShallow reports whether text is nested at most MaxDepth levels deep. Most lines have fewer
// brackets than that, and counting them is much faster than MeasureShape.
func IsShallow(text []byte) bool {
	return bytes.Count(text, []byte{'['})+bytes.Count(text, []byte{'{'}) <= MaxDepth || MeasureShape(text).Depth <= MaxDepth
}
