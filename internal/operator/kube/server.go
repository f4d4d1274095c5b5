package kube

import (
	"cmp"
	"context"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	schedulingv1 "k8s.io/api/scheduling/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/rest"
)

// Server is all that the connector asks of Kubernetes.
type Server interface {
	ListPods(context.Context, metav1.ListOptions) (*corev1.PodList, error)
	WatchPods(context.Context, metav1.ListOptions) (watch.Interface, error)
	ListClasses(context.Context) (*schedulingv1.PriorityClassList, error)
	ListEvents(context.Context, metav1.ListOptions) (*corev1.EventList, error)
	CreateEvent(context.Context, *corev1.Event) error
	GetLease(ctx context.Context, namespace, name string) (*coordinationv1.Lease, error)

	// PutLease creates a Lease that has no version, and otherwise replaces just that version.
	PutLease(context.Context, *coordinationv1.Lease) (*coordinationv1.Lease, error)
}

// restServer has only three of the API's groups. client-go's own set has all of them, and would double the program; see journal/kubernetes.md.
type restServer struct {
	core, leases, classes *rest.RESTClient
	parameters            runtime.ParameterCodec
}

// Connect returns the API server that config names. Its calls share one connection.
func Connect(config *rest.Config) (Server, error) {
	scheme := runtime.NewScheme()
	shared, err := rest.HTTPClientFor(config)
	if err := cmp.Or(err, corev1.AddToScheme(scheme), coordinationv1.AddToScheme(scheme), schedulingv1.AddToScheme(scheme)); err != nil {
		return nil, err
	}
	open := func(path string, group schema.GroupVersion) *rest.RESTClient {
		own := *config
		own.APIPath, own.GroupVersion, own.ContentType = path, &group, runtime.ContentTypeProtobuf
		own.NegotiatedSerializer = serializer.NewCodecFactory(scheme).WithoutConversion()
		own.QPS, own.Burst = 50, 100 // for each group, so Events cannot delay the Lease
		client, failure := rest.RESTClientForConfigAndClient(&own, shared)
		err = cmp.Or(err, failure)
		return client
	}
	s := &restServer{
		open("/api", corev1.SchemeGroupVersion), open("/apis", coordinationv1.SchemeGroupVersion), open("/apis", schedulingv1.SchemeGroupVersion),
		runtime.NewParameterCodec(scheme),
	}
	return s, err
}

func (s *restServer) ListPods(ctx context.Context, options metav1.ListOptions) (*corev1.PodList, error) {
	list := &corev1.PodList{}
	return list, s.core.Get().Resource("pods").VersionedParams(&options, s.parameters).Do(ctx).Into(list)
}

func (s *restServer) WatchPods(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
	options.Watch = true
	return s.core.Get().Resource("pods").VersionedParams(&options, s.parameters).Watch(ctx)
}

func (s *restServer) ListClasses(ctx context.Context) (*schedulingv1.PriorityClassList, error) {
	list := &schedulingv1.PriorityClassList{}
	return list, s.classes.Get().Resource("priorityclasses").Do(ctx).Into(list)
}

func (s *restServer) ListEvents(ctx context.Context, options metav1.ListOptions) (*corev1.EventList, error) {
	list := &corev1.EventList{}
	return list, s.core.Get().Resource("events").VersionedParams(&options, s.parameters).Do(ctx).Into(list)
}

func (s *restServer) CreateEvent(ctx context.Context, event *corev1.Event) error {
	return s.core.Post().Namespace(event.InvolvedObject.Namespace).Resource("events").Body(event).Do(ctx).Error()
}

func (s *restServer) GetLease(ctx context.Context, namespace, name string) (*coordinationv1.Lease, error) {
	lease := &coordinationv1.Lease{}
	return lease, s.leases.Get().Namespace(namespace).Resource("leases").Name(name).Do(ctx).Into(lease)
}

func (s *restServer) PutLease(ctx context.Context, lease *coordinationv1.Lease) (*coordinationv1.Lease, error) {
	request, saved := s.leases.Post(), &coordinationv1.Lease{}
	if lease.ResourceVersion != "" {
		request = s.leases.Put().Name(lease.Name)
	}
	return saved, request.Namespace(lease.Namespace).Resource("leases").Body(lease).Do(ctx).Into(saved)
}
