package main

import (
	"errors"
	"net"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/transport/v5/stdnet"
	"github.com/pion/webrtc/v4"
)

// newPeer has pion's default codecs, and its interceptors for NACK, RTX, reports and transport-wide feedback.
// It stays on loopback, and takes no ICE server. tap, if there is one, sits nearest to the network.
func (r *run) newPeer(tap interceptor.Factory, loss float64) (*webrtc.PeerConnection, error) {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.DisableActiveTCP(true)
	if loss > 0 {
		system, err := stdnet.NewNet()
		if err != nil {
			return nil, err
		}
		settings.SetNet(lossyNet{system, loss})
	}
	if r.aesCM {
		settings.SetSRTPProtectionProfiles(dtls.SRTP_AES128_CM_HMAC_SHA1_80)
	} else {
		settings.SetSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM)
	}
	codecs, interceptors := new(webrtc.MediaEngine), new(interceptor.Registry)
	if tap != nil {
		interceptors.Add(tap)
	}
	if err := errors.Join(codecs.RegisterDefaultCodecs(), webrtc.ConfigureNack(codecs, interceptors), webrtc.ConfigureRTCPReports(interceptors),
		webrtc.ConfigureSimulcastExtensionHeaders(codecs), webrtc.ConfigureTWCCSender(codecs, interceptors)); err != nil {
		return nil, err
	}
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(codecs), webrtc.WithInterceptorRegistry(interceptors))
	peer, err := api.NewPeerConnection(webrtc.Configuration{})
	if err == nil {
		r.closers = append(r.closers, peer.Close)
	}
	return peer, err
}

func makeOffer(peer *webrtc.PeerConnection) (string, error) {
	offer, err := peer.CreateOffer(nil)
	if err != nil {
		return "", err
	}
	return describe(peer, offer)
}

func answerOffer(peer *webrtc.PeerConnection, offer string) (string, error) {
	if err := peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer}); err != nil {
		return "", err
	}
	answer, err := peer.CreateAnswer(nil)
	if err != nil {
		return "", err
	}
	return describe(peer, answer)
}

func takeAnswer(peer *webrtc.PeerConnection, answer string) error {
	return peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer})
}

// describe sets the local description, and returns it with its candidates.
func describe(peer *webrtc.PeerConnection, description webrtc.SessionDescription) (string, error) {
	gathered := webrtc.GatheringCompletePromise(peer)
	if err := peer.SetLocalDescription(description); err != nil {
		return "", err
	}
	<-gathered
	return peer.LocalDescription().SDP, nil
}
