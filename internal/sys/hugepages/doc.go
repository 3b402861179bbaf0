// Package hugepages asks for huge pages under the heap. Serving a client touches dozens of scattered
// objects, and with small pages each of them also misses the TLB.
package hugepages
