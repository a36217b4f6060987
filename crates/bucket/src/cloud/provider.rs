//! The three kinds of store, and how the URL and the environment become a client for each.
//!
//! The library's own retries are off: they report a conditional PUT that landed as refused.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::list::PaginatedListStore;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{ClientOptions, ObjectStore, RetryConfig};

use super::credentials::{Renewed, unavailable};
use super::soft_delete::SoftDeleteWatch;
use crate::digest::Signer;
use crate::genuine::{self, Connector};

/// S3 closes a connection idle for about 20 s. A PUT that meets that close is of unknown outcome.
const IDLE_CONNECTION_LIMIT: Duration = Duration::from_secs(15);

/// Unless all the settings of one of these are given, the library asks the machine's metadata service.
const AWS_CREDENTIAL_SOURCES: [&[AmazonS3ConfigKey]; 4] = [
    &[AmazonS3ConfigKey::AccessKeyId],
    &[AmazonS3ConfigKey::WebIdentityTokenFile, AmazonS3ConfigKey::RoleArn],
    &[AmazonS3ConfigKey::ContainerCredentialsRelativeUri],
    &[
        AmazonS3ConfigKey::ContainerCredentialsFullUri,
        AmazonS3ConfigKey::ContainerAuthorizationTokenFile,
    ],
];
/// Amazon keeps this ending for the names of S3 Express One Zone's buckets.
const DIRECTORY_BUCKET_SUFFIX: &str = "--x-s3";

/// The bucket's address or settings make no sense.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadSettings(pub String);

/// All that we use of the library's clients.
pub(super) trait Client: ObjectStore + MultipartStore + PaginatedListStore {}

impl<T: ObjectStore + MultipartStore + PaginatedListStore> Client for T {}

/// Environment variables, or the like.
type Settings = [(String, String)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Provider {
    /// Amazon S3, or any store that speaks its protocol.
    S3,
    /// Azure Blob Storage.
    Azure,
    /// Google Cloud Storage. Its S3 endpoint will not do, because that ignores `If-None-Match`.
    Google,
}

impl Provider {
    pub(super) fn scheme(self) -> &'static str {
        match self {
            Self::S3 => "s3://",
            Self::Azure => "az://",
            Self::Google => "gs://",
        }
    }

    pub(super) fn connect(
        self,
        bucket: &str,
        settings: &Settings,
        keeps_deleted: &Arc<AtomicBool>,
    ) -> Result<Arc<dyn Client>, BadSettings> {
        // The library quotes a request's URL in its errors, and those are logged.
        let mut endpoints = settings.iter().filter(|(name, _)| is_endpoint(name));
        if let Some((name, _)) = endpoints.find(|(_, url)| url.contains('@')) {
            return Err(BadSettings(format!("{name} must not hold a user or a password")));
        }
        if self == Self::S3 && bucket.ends_with(DIRECTORY_BUCKET_SUFFIX) {
            let problem =
                "S3 Express One Zone does not list keys in order: use a general purpose bucket";
            return Err(BadSettings(problem.into()));
        }
        let client = match self {
            Self::S3 => s3(bucket, settings),
            Self::Azure => azure(bucket, settings, keeps_deleted.clone()),
            Self::Google => google(bucket, settings),
        };
        client.map_err(|error| BadSettings(error.to_string()))
    }
}

fn is_endpoint(variable: &str) -> bool {
    ["AWS_", "AZURE_", "GOOGLE_"].iter().any(|prefix| variable.starts_with(prefix))
        && (variable.contains("_ENDPOINT") || variable.ends_with("_BASE_URL"))
}

/// The provider, the bucket's name, and the root of our keys in it.
pub(super) fn parse_url(url: &str) -> Result<(Provider, &str, String), BadSettings> {
    let bad = || {
        BadSettings(format!(
            "expected s3://bucket, az://container or gs://bucket, with or without a /prefix, not {url:?}"
        ))
    };
    let (provider, rest) = [Provider::S3, Provider::Azure, Provider::Google]
        .into_iter()
        .find_map(|provider| Some((provider, url.strip_prefix(provider.scheme())?)))
        .ok_or_else(bad)?;
    let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
    if bucket.is_empty() {
        return Err(bad());
    }
    let prefix = Path::parse(prefix).map_err(|_| bad())?;
    let root = if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") };
    Ok((provider, bucket, root))
}

fn s3(bucket: &str, settings: &Settings) -> object_store::Result<Arc<dyn Client>> {
    let mut builder = AmazonS3Builder::new().with_client_options(client_options());
    let mut signing_chosen = false;
    for (key, value) in recognised(settings, "AWS_") {
        signing_chosen |= key == AmazonS3ConfigKey::UnsignedPayload;
        builder = builder.with_config(key, value);
    }
    if forbids_metadata(settings) {
        check_needs_no_metadata(&builder)?;
    }
    let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
        .iter()
        .find_map(|key| builder.get_config_value(key));
    let plain_host = endpoint.as_deref().and_then(|endpoint| endpoint.strip_prefix("http://"));
    if !signing_chosen {
        // The signature covers the body's digest. A strong hash too is worth its CPU only where others
        // could change the body on purpose.
        builder = builder.with_unsigned_payload(plain_host.is_none_or(is_loopback));
    }
    // It takes a fiftieth of the time of MD5, but not every store that speaks S3's protocol knows it.
    if endpoint.as_deref().is_none_or(is_amazons)
        && builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none()
    {
        builder = builder.with_checksum_algorithm(Checksum::CRC64NVME);
    }
    if plain_host.is_some() {
        builder = builder.with_allow_http(true);
    }
    let builder = builder
        .with_bucket_name(bucket)
        // The reply to a bulk delete names the keys. That to a single one is a bare status.
        .with_disable_bulk_delete(false)
        .with_http_connector(Connector(&genuine::S3, Signer::None))
        .with_retry(no_retries());
    let credentials = Renewed::from(builder.clone().build()?.credentials());
    let connector = Connector(&genuine::S3, Signer::S3(credentials.clone()));
    Ok(Arc::new(builder.with_http_connector(connector).with_credentials(credentials).build()?))
}

/// The library does not know this variable, and would ask the metadata service all the same.
fn forbids_metadata(settings: &Settings) -> bool {
    settings.iter().any(|(name, value)| {
        name == "AWS_EC2_METADATA_DISABLED" && value.eq_ignore_ascii_case("true")
    })
}

fn check_needs_no_metadata(builder: &AmazonS3Builder) -> object_store::Result<()> {
    let is_set = |key| builder.get_config_value(key).is_some_and(|value| !value.is_empty());
    let skips_signing = builder.get_config_value(&AmazonS3ConfigKey::SkipSignature);
    if skips_signing
        .is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_lowercase()))
        || AWS_CREDENTIAL_SOURCES.iter().any(|source| source.iter().all(is_set))
    {
        return Ok(());
    }
    Err(unavailable(
        "AWS_EC2_METADATA_DISABLED is set, so give AWS_ACCESS_KEY_ID, or AWS_WEB_IDENTITY_TOKEN_FILE \
         with AWS_ROLE_ARN, or AWS_CONTAINER_CREDENTIALS_FULL_URI with \
         AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
    ))
}

fn azure(
    container: &str,
    settings: &Settings,
    keeps_deleted: Arc<AtomicBool>,
) -> object_store::Result<Arc<dyn Client>> {
    let mut builder = MicrosoftAzureBuilder::new().with_client_options(client_options());
    for (key, value) in recognised(settings, "AZURE_") {
        if key == AzureConfigKey::Endpoint && value.starts_with("http://") {
            builder = builder.with_allow_http(true);
        }
        builder = builder.with_config(key, value);
    }
    // Container Apps and App Service offer their managed identity at an address of their own.
    if let Some((_, endpoint)) = settings.iter().find(|(name, _)| name == "IDENTITY_ENDPOINT") {
        builder = builder.with_msi_endpoint(endpoint);
    }
    let builder = builder
        .with_container_name(container)
        .with_http_connector(Connector(&genuine::AZURE, Signer::None))
        .with_retry(no_retries());
    let credentials = Renewed::from(builder.clone().build()?.credentials());
    let connector = Connector(&genuine::AZURE, Signer::Azure(credentials.clone()));
    let connector = SoftDeleteWatch { inner: connector, keeps_deleted };
    Ok(Arc::new(builder.with_http_connector(connector).with_credentials(credentials).build()?))
}

fn google(bucket: &str, settings: &Settings) -> object_store::Result<Arc<dyn Client>> {
    let mut builder = GoogleCloudStorageBuilder::new().with_client_options(client_options());
    for (key, value) in recognised(settings, "GOOGLE_") {
        if key == GoogleConfigKey::BaseUrl && value.starts_with("http://") {
            let allow_http = GoogleConfigKey::Client(object_store::ClientConfigKey::AllowHttp);
            builder = builder.with_config(allow_http, "true");
        }
        builder = builder.with_config(key, value);
    }
    let builder = builder
        .with_bucket_name(bucket)
        .with_http_connector(Connector(&genuine::GOOGLE, Signer::None))
        .with_retry(no_retries());
    let credentials = Renewed::from(builder.clone().build()?.credentials());
    Ok(Arc::new(builder.with_credentials(credentials).build()?))
}

/// The settings whose names start with `prefix`, and that the library knows.
fn recognised<'a, Key: std::str::FromStr>(
    settings: &'a Settings,
    prefix: &'a str,
) -> impl Iterator<Item = (Key, &'a str)> {
    let ours = settings.iter().filter(move |(name, _)| name.starts_with(prefix));
    ours.filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value.as_str())))
}

fn client_options() -> ClientOptions {
    ClientOptions::new()
        // `Bucket` sets time limits, by the size of the body.
        .with_timeout_disabled()
        // A store that is not told may guess, and text would then pass for a proxy's page.
        .with_default_content_type("binary/octet-stream")
        .with_pool_idle_timeout(IDLE_CONNECTION_LIMIT)
}

fn no_retries() -> RetryConfig {
    RetryConfig { max_retries: 0, ..RetryConfig::default() }
}

/// Load balancers and rented machines have names in Amazon's domain too, and any store may be behind one. The names of
/// S3's own endpoints end in its label and at most a variant and a region, as `s3.dualstack.us-east-1` does.
fn is_amazons(endpoint: &str) -> bool {
    let uri = endpoint.parse::<http::Uri>().unwrap_or_default();
    let Some(labels) = uri.host().and_then(|host| host.strip_suffix(".amazonaws.com")) else {
        return false;
    };
    let labels = labels.rsplit('.').filter(|label| !matches!(*label, "dualstack" | "vpce"));
    let is_s3 =
        |label: &str| label == "s3" || label.starts_with("s3-") || label.starts_with("s3express-");
    labels.take(2).any(is_s3)
}

fn is_loopback(host_and_port: &str) -> bool {
    ["127.0.0.1:", "localhost:", "[::1]:"].iter().any(|host| host_and_port.starts_with(host))
}

#[cfg(test)]
mod tests {
    use super::{Provider, is_amazons, parse_url};

    #[test]
    fn only_the_hosts_of_s3_itself_are_taken_for_it() {
        let is_s3 = |host| is_amazons(&format!("https://{host}.amazonaws.com/"));
        let own = [
            "s3",
            "b.s3.eu-west-1",
            "s3-fips.dualstack.us-east-1",
            "bucket.vpce-1a.s3.us-east-1.vpce",
        ];
        assert_eq!(own.map(is_s3), [true; 4]);
        let others = [
            "s3-store-0.us-east-1.elb",
            "s3-store-0.elb.us-east-1",
            "ec2-1-2-3-4.compute-1",
            "a.execute-api.us-east-1",
        ];
        assert_eq!(others.map(is_s3), [false; 4]);
        assert!(!is_amazons("https://s3.example.com"));
    }

    #[test]
    fn a_url_names_a_provider_a_bucket_and_perhaps_a_prefix() {
        assert_eq!(parse_url("s3://b").unwrap(), (Provider::S3, "b", String::new()));
        assert_eq!(parse_url("gs://b/").unwrap(), (Provider::Google, "b", String::new()));
        assert_eq!(
            parse_url("az://b/one/two/").unwrap(),
            (Provider::Azure, "b", "one/two/".into())
        );
        for bad in ["b", "ftp://b", "s3://", "s3:///prefix", "s3://b/one//two", "s3://b/.."] {
            assert!(parse_url(bad).is_err(), "{bad}");
        }
    }
}
