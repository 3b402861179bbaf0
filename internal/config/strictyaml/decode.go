package strictyaml

import (
	"encoding"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

func (p Place) decode(target reflect.Value) error {
	if target.Kind() == reflect.Pointer {
		// A fresh target, so that laying one value over another never changes what they shared.
		fresh := reflect.New(target.Type().Elem())
		if target.IsNil() {
			setDefaults(fresh.Elem())
		} else {
			fresh.Elem().Set(target.Elem())
		}
		target.Set(fresh)
		return p.decode(fresh.Elem())
	}
	if reader, ok := target.Addr().Interface().(encoding.TextUnmarshaler); ok {
		if err := p.expect(scalar); err != nil {
			return err
		}
		if err := reader.UnmarshalText([]byte(p.node.text)); err != nil {
			return p.Errorf("%v", err)
		}
		return nil
	}
	if _, ok := target.Interface().(ordered); ok {
		return p.decodeMap(target)
	}
	switch target.Kind() {
	case reflect.Struct:
		return p.decodeStruct(target)
	case reflect.Slice, reflect.Array:
		return p.decodeList(target)
	default:
		return p.decodeScalar(target)
	}
}

// expect checks the kind of value. A key with nothing after it is an empty list or mapping.
func (p Place) expect(want kind) error {
	if p.node.kind == want || p.node.kind == null && want != scalar {
		return nil
	}
	return p.Errorf("expected %s, found %s", want, p.node.kind)
}

func setDefaults(target reflect.Value) {
	if defaulter, ok := target.Addr().Interface().(Defaulter); ok {
		defaulter.SetDefaults()
	}
}

type structField struct {
	key      string
	required bool
	value    reflect.Value
}

func fieldsOf(target reflect.Value) []structField {
	var fields []structField
	for i := range target.NumField() {
		tag := strings.Split(target.Type().Field(i).Tag.Get("yaml"), ",")
		switch {
		case slices.Contains(tag[1:], "inline"):
			fields = append(fields, fieldsOf(target.Field(i))...)
		case tag[0] != "" && tag[0] != "-":
			fields = append(fields, structField{tag[0], slices.Contains(tag[1:], "required"), target.Field(i)})
		}
	}
	return fields
}

func (p Place) decodeStruct(target reflect.Value) error {
	if err := p.expect(mapping); err != nil {
		return err
	}
	fields := fieldsOf(target)
	known := make([]string, len(fields))
	for i, field := range fields {
		known[i] = field.key
	}
	for _, key := range p.node.keys {
		i := slices.Index(known, key)
		if i < 0 {
			p.line = p.node.fields[key].line
			return p.Errorf("unknown key %q: the keys here are %s", shown(key, p.node.fields[key].value), strings.Join(known, ", "))
		}
		if err := p.field(key).decode(fields[i].value); err != nil {
			return err
		}
	}
	for _, field := range fields {
		if field.required && !p.field(field.key).Present() {
			return p.Errorf("the key %q is missing", field.key)
		}
	}
	return nil
}

func (p Place) decodeMap(target reflect.Value) error {
	if err := p.expect(mapping); err != nil {
		return err
	}
	target.Set(reflect.MakeSlice(target.Type(), len(p.node.keys), len(p.node.keys)))
	for i, key := range p.node.keys {
		target.Index(i).FieldByName("Key").SetString(key)
		value := target.Index(i).FieldByName("Value")
		setDefaults(value)
		if err := p.field(key).decode(value); err != nil {
			return err
		}
	}
	return nil
}

func (p Place) decodeList(target reflect.Value) error {
	if err := p.expect(list); err != nil {
		return err
	}
	count := len(p.node.items)
	if target.Kind() == reflect.Slice {
		target.Set(reflect.MakeSlice(target.Type(), count, count))
	} else if count != target.Len() {
		return p.Errorf("expected a list of %d, found %d", target.Len(), count)
	}
	for i := range count {
		setDefaults(target.Index(i))
		if err := p.item(i).decode(target.Index(i)); err != nil {
			return err
		}
	}
	return nil
}

func (p Place) decodeScalar(target reflect.Value) error {
	if err := p.expect(scalar); err != nil {
		return err
	}
	text := p.node.text
	switch {
	case target.Kind() == reflect.String:
		target.SetString(text)
	case target.Kind() == reflect.Bool:
		if !strings.EqualFold(text, "true") && !strings.EqualFold(text, "false") {
			return p.Errorf("%q is neither true nor false", text)
		}
		target.SetBool(strings.EqualFold(text, "true"))
	case target.CanInt():
		number, err := strconv.ParseInt(text, 10, target.Type().Bits())
		if err != nil {
			return p.Errorf("%q is not a whole number in range: write digits only, like 12000", text)
		}
		target.SetInt(number)
	case target.CanUint():
		number, err := strconv.ParseUint(text, 10, target.Type().Bits())
		if err != nil {
			return p.Errorf("%q is not a whole number from 0 to %d", text, uint64(math.MaxUint64)>>(64-target.Type().Bits()))
		}
		target.SetUint(number)
	case target.CanFloat():
		number, err := strconv.ParseFloat(text, target.Type().Bits())
		if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
			return p.Errorf("%q is not a number: write it like 1.5", text)
		}
		target.SetFloat(number)
	default:
		panic("strictyaml: cannot decode into " + target.Type().String())
	}
	return nil
}
