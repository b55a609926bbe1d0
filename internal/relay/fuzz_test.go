package relay

import (
	"encoding/json"
	"reflect"
	"testing"
)

func FuzzParseLimits(f *testing.F) {
	f.Add([]byte(`{"delivery": {"message_timeout": "20s"}, "process": {"batch_interval": "0s"}}`))
	f.Fuzz(func(t *testing.T, overrides []byte) {
		limits, err := ParseLimits(overrides)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(limits)
		if err != nil {
			t.Fatal(err)
		}
		if decoded, err := ParseLimits(encoded); err != nil || !reflect.DeepEqual(decoded, limits) {
			t.Errorf("round trip gave %+v and error %v, expected %+v", decoded, err, limits)
		}
	})
}
