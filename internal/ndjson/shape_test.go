package ndjson

import "testing"

func TestMeasureShapeIgnoresStrings(t *testing.T) {
	for text, expected := range map[string]Shape{
		`{"a":[1,{"b":2}],"c":[]}`: {3, 2},
		`{"[[,\"[[":"\\","]]":[[`:  {3, 1},
		`"\`:                       {},
	} {
		if actual := MeasureShape([]byte(text)); actual != expected {
			t.Errorf("%s has shape %+v, expected %+v", text, actual, expected)
		}
	}
}
