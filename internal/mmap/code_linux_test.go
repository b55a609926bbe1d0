package mmap

import (
	"reflect"
	"testing"
)

func TestCodeMappingContainsFunctionsAndNoData(t *testing.T) {
	start, end := findCode()
	function, data := reflect.ValueOf(testing.Verbose).Pointer(), reflect.ValueOf(t).Pointer()
	if function < start || function >= end || start <= data && data < end {
		t.Fatalf("the mapping is %#x to %#x, expected it to contain %#x and not %#x", start, end, function, data)
	}
	if byteCount := CollapseCode(); byteCount%HugePageSize != 0 || byteCount > int(end-start) {
		t.Errorf("CollapseCode() = %d, expected whole huge pages within %d bytes", byteCount, end-start)
	}
}
