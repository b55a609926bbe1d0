package workload

import "testing"

func FuzzParseFaultRule(f *testing.F) {
	f.Add("at=20s,action=pause,hubs=200,share=0.1,relay=3,shard=1/2,for=30s")
	f.Fuzz(func(t *testing.T, text string) {
		if rule, err := ParseFaultRule(text); err == nil && (rule.At+rule.Duration < 0 || rule.At+rule.Duration > MaxOffset || !IsShare(rule.Share)) {
			t.Errorf("accepted %+v", rule)
		}
	})
}
