//! Requests and the replies they should get, from JSON through binding and back to JSON.

mod charges;
mod filters;
mod fixture;
mod fuzz;
mod models;
mod openapi;
mod queries;
mod replies;
mod schemas;
mod text_filters;
mod values;
mod writes;
