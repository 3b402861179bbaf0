package bucket

import (
	"context"
	"encoding/json"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

const tenantSuffix = ".cluster"

// Tenant is what a cluster tells others with the same prefix, in PREFIX/MARK.cluster. MARK is its Record.Cluster.
type Tenant struct {
	// Keep is how long it keeps a recording, or zero for good.
	Keep    time.Duration `json:"keep_ns"`
	Regions []string      `json:"regions"`
}

// SetTenant replaces one.
func (b *Bucket) SetTenant(ctx context.Context, mark string, tenant Tenant) error {
	text, _ := json.Marshal(tenant) // of plain data
	return b.put(ctx, b.target.Prefix+mark+tenantSuffix, text, minio.PutObjectOptions{ContentType: "application/json"})
}

// Tenants gives them all, by mark.
func (b *Bucket) Tenants(ctx context.Context) (map[string]Tenant, error) {
	objects, err := b.list(ctx, minio.ListObjectsOptions{Prefix: b.target.Prefix})
	tenants := map[string]Tenant{}
	for _, object := range objects {
		mark, is := strings.CutSuffix(object.Key, tenantSuffix)
		if !is {
			continue
		}
		var tenant Tenant
		if text, _, err := b.get(ctx, object.Key); err != nil || json.Unmarshal(text, &tenant) != nil {
			return nil, fmt.Errorf("the bucket's %s cannot be read", object.Key)
		}
		tenants[path.Base(mark)] = tenant
	}
	return tenants, err
}
