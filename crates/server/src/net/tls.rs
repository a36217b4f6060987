//! TLS, for clients and between peers.
//!
//! Clients check the node's certificate as usual. Peers do not: they prove the roster's secret
//! over keying material exported from the session (as in RFC 9266), which nobody in the middle
//! shares with both ends. So a certificate need not name the addresses that peers use.

use std::io;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;

use arc_swap::ArcSwap;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{self, CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    self, ClientConfig, ConnectionCommon, DigitallySignedStruct, ServerConfig, SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{Binding, Io, Stream};

/// A certificate and its private key. Clones share them.
#[derive(Clone)]
pub struct Tls(Arc<ArcSwap<ServerConfig>>);

/// The certificate or its key cannot be used. The message never quotes the key.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct TlsError(String);

impl Tls {
    /// Reads a certificate chain and a private key, both PEM.
    pub fn load(certificate: &Path, key: &Path) -> Result<Self, TlsError> {
        let chain = CertificateDer::pem_file_iter(certificate)
            .and_then(Iterator::collect)
            .map_err(|_| TlsError(format!("no certificate in {}", certificate.display())))?;
        let key = PrivateKeyDer::from_pem_file(key)
            .map_err(|_| TlsError(format!("no private key in {}", key.display())))?;
        let config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| TlsError(format!("unusable certificate or key: {error}")))?;
        Ok(Self(Arc::new(ArcSwap::from_pointee(config))))
    }

    /// Uses the certificate and key of `newer` for every connection from now on.
    pub fn replace(&self, newer: &Self) {
        self.0.store(newer.0.load_full());
    }

    pub(super) async fn accept(&self, socket: Box<dyn Io>) -> io::Result<Stream> {
        let session = TlsAcceptor::from(self.0.load_full()).accept(socket).await?;
        Ok(Stream { binding: binding(session.get_ref().1)?, io: Box::new(session) })
    }
}

/// Opens a session with a peer, who is unknown until it has proved the secret over the binding.
pub(super) async fn connect_to_peer(socket: Box<dyn Io>, address: IpAddr) -> io::Result<Stream> {
    let provider = provider();
    let verifier = Arc::new(AnyCertificate(provider.signature_verification_algorithms));
    let config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_no_client_auth();
    let name = ServerName::from(address);
    let session = TlsConnector::from(Arc::new(config)).connect(name, socket).await?;
    Ok(Stream { binding: binding(session.get_ref().1)?, io: Box::new(session) })
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

fn binding<Side>(session: &ConnectionCommon<Side>) -> io::Result<Binding> {
    session
        .export_keying_material(Binding::default(), b"EXPORTER-Channel-Binding", Some(b""))
        .map_err(io::Error::other)
}

#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::Error::General("peers speak only TLS 1.3".into()))
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
